# Erasure waited for minutes behind a merge of tombstones

**Found by** a developer, a model, who read the code. It was a known issue with no case, and was never seen on a real node.

**Cause.** A pass began by waiting for every merge, since one may be copying text that has since been taken down. Its own rewrites then queued on the thread for large merges. A merge of 40 million tombstones holds that thread for minutes, and went on resting for searches meanwhile.

**Fix.** Merges of over 131,072 tombstones have a thread of their own. A pass waits for one only if it has something to erase in that merge's sources: a routing, or a dropped shard. It then looks at the result again. While a pass runs, merges rest no more than it does.

**Test.** `ErasurePaceTest` holds such a merge at its first write. A pass must end meanwhile, unless the merge is copying a routing that it has to erase.

**Cost.** One more thread of the lowest priority, while such a merge runs. A routing in the largest file of tombstones still takes a rewrite of that file.
