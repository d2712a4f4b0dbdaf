# Two backups at once were unguarded on a store that ignores conditions

**Found by** the author of [backups in buckets](../buckets.md), a model, by reasoning.

**How it showed.** Two commands wrote one backup or one list at once. Both succeeded, and the later replaced what the earlier had sealed.

**Cause.** Only `If-None-Match` and `If-Match` kept them apart, and nothing checked that the store heeds those.

**Fix.** The commit tries that out, and otherwise [takes turns by claims](../stores-that-ignore-conditions.md).

**Cost.** Two to four more requests for each backup or list, and about ten on such a store. There, a `receipts` that dies just before its write holds up the next for 15 minutes.

**Test.** `ExclusiveCommitTest` stalls one command at each of its requests, and runs another meanwhile. It replaces `ObjectWriterTest`, whose store kept nothing, so that only a refusal of lone commands could pass it.
