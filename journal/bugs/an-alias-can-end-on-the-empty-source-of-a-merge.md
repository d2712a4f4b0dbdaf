# An alias seemed to end on the empty source of a merge

**The answers were right, and the test's model was wrong. Found by** seed 3 of `SwapSequencesTest` at `5277bd5a`. It was run again there, and its steps fail in the same way on later code.

**The steps.** `c` is always empty.

1. The alias goes from `a` to the unrelated `c`. Then `a` gets it back as the write index, beside `c`, and takes a put.
2. `a` is reindexed into `d`, and swapped with it. The alias now names `c` and `d`, and has no write index.
3. `a` gets the alias again. `d` is reindexed into `a`, and so is `c`, which makes `c` a relative.
4. `remove` of `a` with `add` of `c` gets 200. The model said that `c` has the name and lacks the put.

**Cause.** The first report overlooked that `d` still has the alias, so a search through it shows the put. Nothing passed to `c`, which had the name all along. With no write index, `SwapModel` went on taking `a` for the holder, and once `a` had left it asked *every* named relative for every write. Shrinking made that plain: the shortest sequence fails at a reindex into an index without the alias, which changes nothing that the alias shows.

Each way to leave `c` alone with the name, or to give it the writes, gets 400: removing `d`, deleting it, swapping it for `c`, and making `c` the write index.

**Fix.** The model spares an index that has had the name since it was unrelated, but only while a relative that got the name later has it too, and shows every write. `RandomOperatorTest` checked nothing while an alias had no write index. It now requires that some holder shows each write.

**Test.** `SwapSequencesTest.anEmptyIndexThatSharesTheNameAndIsMergedIntoARelativeNeverGetsItAlone` has the steps and the four refusals, and shows that the model still fails if `c` is left alone.
