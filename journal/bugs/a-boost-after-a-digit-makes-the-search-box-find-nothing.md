# A boost after a digit finds nothing

**Found by** a tester, a model. Its case is `a-boost-after-a-digit-makes-the-search-box-find-nothing`.

**How it showed.** `covid19^2` required the word "2".

**Cause.** No boost was read after a digit, so that `10^6` would stay a number.

**Fix.** Only a bare number keeps its `^`.

**Test.** `SearchBoxTest.anOperandIsWholeWithItsSigns`.

**Cost.** None.
