# A swap undoes a noop, or takes one for a new copy

**Found by** a tester, a model. Cases: `a-roll-forward-undoes-an-acknowledged-noop-update`, `a-swap-back-with-a-replica-away-lets-a-write-that-got-500-undo-a-noop` and `a-noop-in-a-partial-copy-lets-the-swap-revive-a-deleted-document`.

**Cause.** [A noop](../final-noops.md) keeps a version's write id and raises its view. `Comparison` took the id to show that no client had chosen the version since, and the view to show that its text was new.

| how it showed | now |
| --- | --- |
| A roll forward kept the target's earlier write over a noop. | A version that has been stored since the last swap may be a noop. If the two differ, the swap is refused. |
| A second alias's move put an earlier write over a noop through the first. Found by reading. | The same, for the target's version. |
| A swap back wrote nothing for a noop, and an absent replica's failed write outranked it. | It is written again. |
| A noop in a partial copy passed for the last reindex's work, and hid a delete. | That exemption is gone. |

**Wrong guess.** The second rule first held in trades too. Under load, what one try had carried refused every later one.

**Rejected.** A new write id for a noop, which would give others' `if_seq_no` a 409.

**Cost.** A read can store a version again too, and so cause a needless refusal. A trimmed copy is refused if its source was written between two of its reindexes.

**Limits.** A noop in a copy that awaits its swap, or in the staging index of a trade, yields to any write of the source, as the manual says.

**Test.** `StoredAgainTest`.

**Caused by this fix.** Needless refusals of [a second alias under load](the-write-alias-cannot-follow-the-read-alias-under-live-writes.md), which is cured, and of [a trimmed copy](a-trimmed-copy-that-was-reindexed-again-cannot-be-swapped-in.md), which is open. The fix stays, since the losses were worse.
