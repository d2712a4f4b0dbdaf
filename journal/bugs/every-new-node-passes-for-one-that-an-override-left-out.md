# Every new node passed for one that an override had left out

**Found by** a developer, a model, in a warning at the end of the case `one-cut-link-stops-every-erased-receipt-while-health-is-green --new-node`, which exited 0. A node that had just joined with an empty folder said that it kept shards "since an override or an upgrade". It had made a copy of every shard, their members followed it, and erasure waited for it. With its links sound that passed within a second in a cluster of six shards. In a large cluster every node would have done so for every shard.

**Cause.** [The fix for overrides that nobody recorded](node-that-misses-an-override-deletes-its-unreadable-files.md) declares the shards that the index has, whole or incomplete. The real index calls all shards of a new folder incomplete, since it cannot tell one from a folder that has lost its index. The simulated index does not, so no test saw it.

**Fix.** A node with no log declares only its whole shards and those with damaged files. No cost.

**Wrong guess.** I first looked for a stale feature version at the start.

**Test.** `NewFolderTest`, which failed first. On real nodes the warning came before the fix and not after it.
