# A change of the authority without pauses left nodes on the old one

**Found by** a tester, a model. The case is `a-change-of-the-authority-without-pauses-leaves-nodes-on-the-old-one-for-good`.

A node that saw two steps at once refused both for good, with health green. After the third no client could connect to it.

**Cause.** It wanted the new signer among the authorities that it had last served.

**Fix.** Any link between the two sets of files will do. After all three steps none was left, and they looked like another cluster's. So `credentials` names the former authority in a line above the certificate. Taking any files that fit each other was rejected, since a wrong copy would then cut a node off. Health is yellow while files stay refused.

**Test.** `WatchedCertificateTest`.

**Cost.** An operator who leaves out the first step is no longer held back by the nodes, and new links fail until every node has its files.
