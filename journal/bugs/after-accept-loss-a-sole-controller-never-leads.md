# After `accept-loss`, a sole controller never led

**Found by** two testers of the record, both models. The case has this file's name.

A cluster had one controller, which started from an old folder. `accept-loss` was accepted, and no leader followed within 90 s, in six runs of six.

**Cause.** Ratis learned the new era's term only from a refusal of its request for a vote, and a sole controller asks nobody. It led in its old term, which `Session.standing` does not count.

**Fix.** It closes its log, writes that term to its vote file, and opens the log again.

**A second fault,** found by reading why a restart had ended the hang: a sole controller elects itself at each start, and positions are ordered by term first. So an old log soon passed for later than what the nodes remembered, and went on with no override and no new era. It is now judged by its index within the era.

**Cost.** About a second, once.

**Tests.** `SoleControllerTest` and `ReadmissionTest.aSoleControllerDoesNotOutgrowWhatItLostByElectingItself`, which both failed before.
