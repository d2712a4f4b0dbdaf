# A scroll repeats its hits once its sort field is mapped

**Open. Found by** an outside tester, a model. Its case is `a-scroll-repeats-its-hits-once-its-sort-field-is-mapped`. No fix has been tried.

**How it shows.** A scroll sorts by `fee` with `"unmapped_type": "long"`. A put of `"fee": 1.5` between two pages makes it start again, with no error.

**Cause, as read.** `Sorting` marks a missing value by the extreme of its type. Under the new type that is an ordinary value, which sorts before the missing ones.

**Test.** `OpenBugsTest.aScrollRepeatsNothingOnceItsSortFieldIsMapped`, which is expected to fail.
