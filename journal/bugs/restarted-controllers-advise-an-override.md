# Controllers that had just restarted advised an override, and took it

Case: `restarted-controllers-advise-an-override-of-a-healthy-cluster`, by a tester of fixes, a model, from a fixer's lead.

**How it showed.** For up to some seconds after all controllers had restarted, health said that shards had no majority, since their live nodes were "away", and advised `override trust`.
An override that was sent just then could declare two serving replicas lost. The case first missed that, as it looked only at the answers to its overrides.

**Cause.** A controller ignores heartbeats until its log has given it the ledger. It then took a node that it had not heard yet for one that had been silent for 2 s.

**Fix.** Until it has heard every listed node, or has had the ledger for 2 s, it names the nodes that it has yet to hear from, names no leader and advises nothing about shards.
`override trust` and `override wiped` are refused on a status without a leader.
Health is still red for that moment, and still lists those nodes as away.

**Cost.** After a controller's start, advice on a real loss comes up to 2 s later. An override that meets that moment, or an election, gets 400 and must be run again.

**Test.** `ControllerTest.aControllerThatHasJustReadItsLogAllowsNoOverrideUntilTheNodesHaveHadTimeToSpeak`.
