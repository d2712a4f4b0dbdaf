# A practice took more memory than a small container has

**Found by** a tester, a model (case `a-practice-takes-more-memory-than-a-small-container-has`). An idle node with a heap of 512 MB went from 751 to 1,052 MB resident, and later to 1,140. The manual said 128 MB more, and a node accepts a container of 832 MB. The kill itself is inferred: no cgroup was made.

**Cause.** The node asked only its heap and its disk for room. The 128 MB were the stage's pool, without its 300 stacks, its buffers and the compilers' work, and none of it was counted anywhere.

**Fix.** `PracticeRoom` takes memory from what the index's budget has and the index does not want. That budget already follows the container, the machine and the process's own size, so it falls as a practice grows. One begins with 640 MB, and ends under 128. Charging the pool instead would have evicted real blocks for an optimization, and counted the memory twice once it was resident.

The same mistake was there for open files (215 became 1,362) and threads (79 became 394), where the real node would have been the one to fail. Both now have such a pair of thresholds. `ulimit -u` counts all of a user's processes, and is not read.

A node that had begun to stand back, and then had no room, would have stayed yellow for 3 minutes and practised nothing. It now serves.

**Tests.** `PracticeRoomTest`, `TaskGroupsTest` and `RoomlessPracticeTest`.

**Cost.** A node whose index fills its memory does not practise, and neither does one in a container of under about 1.5 GB. Its first searches are as slow as they were in 0.6.
