# A sound filter with a stop word between truncated words is refused

**Found by** a tester, a model. Its case is `a-sound-filter-with-a-stop-word-between-two-truncated-words-is-refused`.

**How it showed.** `court -(breach* of contract*)` got a 400 as a filter under `english`. It was in no release.

**Cause.** `LooseWords` took a stop word as idle only beside another plain word.

**Fix.** It is idle beside any required clause that is no exclusion.

**Test.** `DroppedClausesTest.aFieldThatCannotHoldAWordAndAStopWordAmongOthersAreNoFaults`.

**Cost.** None.
