# A minute of read errors left every shard waiting for an override

Case: `a-minute-of-read-errors-leaves-every-shard-waiting-for-an-override`, by the core tester, a model.

**How it showed.** One block of each large segment could not be read for 50 s, on all three nodes. No byte was lost, and each node salvaged every version afterwards.
Yet health stayed red, and every request got 503 until `override trust`.

**Cause.** After 30 s the errors count as a bad sector, and the seat becomes `INCOMPLETE`. Only a witness could undo that, and all three were incomplete.

**Fix.** The store says which shards are `undiminished`: every damaged file of theirs has since given all its versions. `LostCopies` remembers whether the seat could rely on
the copy until the loss, and its cursors. Such a replica recovers as the last restarted one does: it copies both peers and must meet every mark. Then it is the others' witness.
That also covers errors that a start meets, and damage to the searchable index alone.

We first meant to let only one replica give up a file for read errors. But three real bad sectors would then not have been pooled before an override.

**Restarts.** That memory was at first the process's own, so three nodes that were restarted during the errors still waited (`restarts-during-read-errors-need-an-override`).
The log's `Knowledge` now has the lost copies and their cursors, and the manifest says which shards may lack more than their damaged files have. A log that is old passes none of it on.

**Logs.** Starts that could not read their logs also waited for good (`logs-that-can-be-read-again-need-an-override`). `Pieces` records which frames the start found.
Once the kept files fill every gap, up to the last report, the copy counts as regained, with the cursors of the whole log.

**Power failures.** A log with a damaged end passed none of it on either, though the same log beside undamaged segments counts as merely restarted. Now both do, unless it ends before its last report.

**Crashes just after the loss.** A node told the controllers of a loss while it was still writing it to its log. After a crash between the two, neither knew that the seat had relied on the copy. Now the log comes first (`ShardReconciler`), so the controllers hear one fsync later.
`PassingDamageTest.evenIfEachCrashedBeforeItsLogHadTheLoss` shows it. That test expected 40 documents and wrote none, so it could not have passed. It now writes them.

**Crashes in the start that finds the loss.** Its `Boot` command tells the controllers, and a frame needs the boot number, so there the log cannot come first. A small file now does (`StartNote`). It is void beside a log that ends elsewhere, and is deleted once the first frame is durable.
So the next start knows just what the last would have, had it only been paused. Going by the log's word that the shard had recovered was rejected: a slightly old disk that follows an empty one says the same.
`PassingDamageTest.evenIfEachFoundTheLossAtAStartAndCrashedInIt` was marked `@KnownBug`.

**A second start that cannot read the new log.** That log was all that knew of the first one. Once it has been read whole, the node now goes back to waiting for the first (`Pieces.earlierLog`), and judges that by its own files alone.
`KeptLogTest.norIfTheNextStartCannotReadTheNewLogEither` failed first.
If only an early file of the new log was unreadable, the shard still waited for good. The start dropped the later files, which had the latest word on the first log. It now stores that word with its pieces (`Pieces.Found.earlierLog`).
Taking it from the early file instead was rejected, since a seat may have changed hands in between. `norIfALaterStartCannotReadOnlyTheFirstFileOfTheNewLog` failed first. It was not run on real nodes.

**A test's fake was wrong.** The store in `PassingDamageTest` called a shard undiminished though it had been created empty, which the real one never does. `aCopyThatWasNeverCompleteGainsNothingByComingBackWhole` passed only because a restart forgot everything.
The fake now follows the real store, and `norDoesOneThatItsStoreCannotKnowToBeOld` asks the same of a store that does vouch for its shards.

**Cost.** Added components in the log, the manifest and the answer to a boot. One more fsync in a start that finds a loss and in a move, and one more commit after a recovery. A node with a kept log file compares shards where it would have copied their files.
Recovery begins up to 30 s after the errors end, when the files are next tried.

**Tests.** `PassingDamageTest`, `PassingReadErrorTest`, `KeptLogTest`.
