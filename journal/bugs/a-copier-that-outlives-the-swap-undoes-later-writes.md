# A copier that outlives the swap undoes later writes

**Found by** a tester, a model, from reading `WholeCopies`, and then on three nodes.

| steps | what the alias showed |
| --- | --- |
| A swap's coordinator is paused. The swap is sent to another, 4,000 documents are rewritten, and the first wakes. | The old text of 2,976 |
| A slow reindex is sent again. The second ends, the alias moves, and clients redact one document and delete another. | Both as before |
| The reindex is sent again after the swap, as by a script that is run twice. | The text from before a redaction |
| The alias moves to a copy of a copy, to a second copy of its former index, or back after `catch_up=false`. | The same, with a 200 at every step |

**Cause.** `DocumentCopier` never replaces a later state *of the source*, so any number may run at once. But after the swap the target is the truth, and only the copier of a straddling write knew that.
The others learned of the swap at their last step, when they had written everything. The moves of the last row were not seen as swaps at all.

**Fix.** A whole copy and a catch-up test the target's `CopyOrigin` before each batch. A swap begins a new view, which refuses a batch that was tested before it. The last two rows get a 400.
So does a reindex of an index that is being restored, whose later documents have no view and so would escape the catch-up. That one was only read from the code.

**Rejected.** Refusing every move between two copies of one source. An archive that publishes editions of a master index does just that, and writes to neither.

**Test.** `JobsTest.noReindexUndoesWhatIsWrittenAfterTheSwap`, and the two after it.
