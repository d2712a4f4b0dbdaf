# A slow abandoned put undoes an acknowledged noop

**Found by** an outside tester, a model. A put stalled, an update of its id got 200 and `noop`, and the rest of the put then replaced the document. Case: `a-slow-abandoned-put-undoes-an-acknowledged-noop-update`.

**Cause.** `Condition.Follows` named a write id, which [a noop](../final-noops.md) keeps. A slow put with `if_seq_no` did not even ask for the version's age.

**Fix.** `Follows` names the whole version, with its ballot. No stored or sent write has this condition. `Proposer` checks the condition again before it proposes a write anew. `if_seq_no` vouches only for a version without a ballot. A second read just before the write would have left a race.

**Cost.** A contested read also stores a version under a new ballot, and so can earn a slow put a 429. A slow put with `if_seq_no` on a version with a ballot is judged by that version's age, as any other is.

**Test.** `HangUpTest.aSlowPutUndoesNoNoop`.
