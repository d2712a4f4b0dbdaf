# An alias can end on the empty source of a merge

**Open. Found by** seed 3 of `SwapSequencesTest` at `5277bd5a`, whose needless refusal of one deletion sent that seed down a new path. The refusal is mended, so the seed no longer gets there. Whether earlier releases do the same is not known, and the sequence has not been shrunk.

**How it showed.** These are the accepted steps that seem to matter. `c` was always empty.

1. The alias went from `a` to the unrelated `c`. With `catch_up=false`, `a` then got it back as the write index, beside `c`, and took writes.
2. `a` was reindexed into `d` and swapped with it. `a` was given the alias again, and `d` was reindexed into `a`.
3. `c` was reindexed into `a`.
4. `remove` of `a` with `add` of `c` got 200. The model says that `c` then has the name, and lacks an acknowledged write.

The documents stayed in `a` and `d`. The cause is not known, and it has no test.
