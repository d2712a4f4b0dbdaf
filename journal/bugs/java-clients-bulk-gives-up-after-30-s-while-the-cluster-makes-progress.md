# The Java client's `bulk` gives up while the cluster makes progress

**Open. Found by** an outside tester, a model. Its case is `java-clients-bulk-gives-up-after-30-s-while-the-cluster-makes-progress`. No fix has been tried.

**How it shows.** Of 400 bulks that are sent at once, those still waiting after 30 s fail with `NoAnswerException`, while others are being acknowledged.

**Cause, as read.** A node says nothing to a body that waits for room, and `Call.Attempt.moved` counts only a call's own bytes as progress.

**Test.** None yet.
