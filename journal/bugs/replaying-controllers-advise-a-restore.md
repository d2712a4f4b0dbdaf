# Controllers that were replaying their logs advised a restore

Case: `replaying-controllers-advise-a-restore`, by a fixer, a model, from a tester's lead.

**How it showed.** Just after all controllers had restarted, health and the logs of starting nodes said that each node "belongs to a cluster that these controllers do not know: restore their folders".
The folders were sound, and an operator who obeyed would have put old ones in their place. It showed 570 times in five restarts.

**Cause.** A controller that knew of a leader took having no ledger for there being no cluster, though it had not yet applied the entry that founds it.

**Fix.** Until it has applied all of its log, with an entry of the present term, it says only that it is still reading.

**Cost.** None.

**Test.** `ControllerTest.aControllerThatIsReplayingItsLogDoesNotSayThatTheClusterIsLost`.
