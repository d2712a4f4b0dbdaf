# A burst of searches made every practising node stand back

**Found by** a tester, a model (case `a-burst-of-searches-makes-every-practising-node-stand-back`). Data nodes restarted on an idle cluster, and health was green. At the first burst of searches all of them stood back. They took the lighter searches after it for being spared, so they practised beside those, and health was yellow for up to 3 minutes.

**Cause.** "Started amid searches" was judged at the first busy half second, however late that came.

**Fix.** A node stands back only if steady searches reach it within its first 5 s.

**Test.** `TimetableTest.aNodeThatStartedIdleYieldsToALaterBurstAndToWhatFollowsIt`.

**Cost.** A node that needs longer than that to catch up no longer stands back, and takes its searches cold, as in 0.6.

**Left.** If all nodes restart together, and a burst within those 5 s gives way to a quarter of its rate, they still all stand back. They answer every search meanwhile. A node would have to know whether its fellows are warm. `TimetableTest.soDoesOneThatStartedJustBeforeABurst` shows it, and is expected to fail.
