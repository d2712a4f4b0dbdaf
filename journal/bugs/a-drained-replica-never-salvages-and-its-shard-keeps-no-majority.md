# A drained replica never salvaged, and its shard kept no majority

Case: `a-drained-replica-never-salvages-and-its-shard-keeps-no-majority`, by the core tester, a model.

**How it showed.** During a move one member died, and the one that was leaving failed to read its segments for 50 s. After that the newcomer still waited for it,
and takedowns got 503, though one member was whole and unmarked.

**Cause.** A newcomer must copy from two old members, and a former member never held a lost shard again. So it was too with an empty disk.

**Fix.** A former member salvages or starts empty like any other, and is then one of the two, as an `INCOMPLETE` member already was. It has no seat, so it is nobody's witness, and a mark that names it is met only by cursors.
It remembers those until its successor counts, and has them again if it gets its whole copy back.

**Cost.** A former member may salvage a copy that it soon drops. A newcomer no longer waits for the third member if the former one's disk is empty.
That matters only if its witness has lost writes unnoticed as well, which is outside the promises, as it is without a move.

**Tests.** In `PassingDamageTest`: `aFormerMemberThatIsWholeAgainMeetsTheMarksThatNameIt`, `soItDoesAfterARestart` and `norDoesItHoldUpANewcomerWhoseWitnessMissedNothing` failed before.
`aFormerMemberWithAnEmptyDiskMeetsNoMark` guards the other side.

**Suspected beside it, and ruled out.** An override does not drop a former member's copy (`LeftOutTest.soDoesTheFormerMemberOfAMoveThatAnOverrideEnds`), nor does a later drain
delete an unreadable log (`KeptLogTest.aNodeThatIsDrainedAfterAnOverrideKeepsItsLogUntilItCanBeRead`), once the controllers [remember overrides](node-that-misses-an-override-deletes-its-unreadable-files.md).
