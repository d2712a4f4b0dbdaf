# One unremovable file stopped the erasure of every later index

**Found by** a tester, a model. Its case is `one-unremovable-file-stops-the-erasure-of-every-later-index`.

**How it showed.** While `unlink` failed for a segment of one index, a newer index kept its taken-down text, and no receipt came to say `erased`.

**Cause.** `ErasureTurns` chained the stores, so one failure skipped the rest and failed the whole pass.

**Fix.** A store that fails leaves only its own shards. Three faults nearby were read in the code. A deleted index whose folder could not be removed passed for erased at the next try, and kept the node from starting: now each erasure tries again, and leaves its shards until then. A clock that was set back delayed the rewriting of superseded text: `DeadTextClock` keeps a deadline on the steady clock.

**Test.** `IndexRouterTest.aStoreThatFailsToEraseHoldsUpNoOther`, `aDeletedCollectionIsNotErasedUntilItsFolderCanBeRemoved`, and `DeadTextClockTest`.
