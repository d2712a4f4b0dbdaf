# Waiting searches kept their JSON trees, and killed the coordinator

**Found by** a tester, a model. Its case is `waiting-searches-keep-their-json-trees-and-kill-the-coordinator`.

**How it showed.** With slow shards, searches of 16 KB with `timeout=5m` came at 110 a second. None was refused, and a coordinator of 1,280 MB died within 90 s.

**Cause.** A search keeps its body's tree, to parse it again if an index changes. No lane counts a body of up to 16 KiB, and a search that waits for slow shards has no place in the window.

**Fix.** `TreeBudget` charges every such search 4 KB and an estimate of its tree until it is answered, and refuses it if there is no room. Plain searches have a row of their own.

**Cost.** Each search has its body scanned once, and takes two atomic updates and one more stage of its future. That was not timed.

**Test.** `HeldMemoryTest.smallSearchesThatWaitAreBoundedByTheirTreesAndShutOutNoPlainOne`.
