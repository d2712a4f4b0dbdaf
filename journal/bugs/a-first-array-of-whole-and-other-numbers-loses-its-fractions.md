# A first value of `[1, 2.5]` loses its fraction

**Open. Found by** the clients' tester, a model. Its case is `a-first-array-of-whole-and-other-numbers-loses-its-fractions`. No fix has been tried.

**How it shows.** The new field becomes a `long`, and its sum is 3.

**Cause, as guessed.** The first element alone seems to decide the type.

**Test.** `OpenBugsTest.aFirstArrayKeepsItsFractions`, which is expected to fail.
