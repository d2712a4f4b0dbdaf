# A very late write undoes a list on a store that ignores conditions

**Open. Found by** the developer of [the claims](../stores-that-ignore-conditions.md), a model, as their remainder.

**How it shows.** One `receipts` command's write is held up for over 15 minutes, and another command exports meanwhile. The first write then lands, and the list goes back to an earlier whole one until the next export.

**Cause.** The store ignores `If-Match`, and with reads and writes alone no command can stop a write that has left. The design names [the options](../stores-that-ignore-conditions.md#what-cannot-be-done).

**Test.** `ExclusiveCommitTest.aWriteThatLandsAfterItsTurnUndoesNoList`, which is expected to fail.
