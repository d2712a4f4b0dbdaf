# Lenient synonyms drop a whole rule for one stop word

**Open. Found by** an outside tester, a model. Its case is `lenient-synonyms-drop-a-whole-rule-for-one-stop-word`. No fix has been tried.

**How it shows.** After a `stop` filter, the lenient rule `irs, revenue service, bureau of revenue` does nothing, though only its last member is unusable.

**Cause, as read.** `Synonyms.read` catches a failure for each rule, and not for each member.

**Test.** `OpenBugsTest.aLenientRuleKeepsItsSoundMembers`, which is expected to fail.
