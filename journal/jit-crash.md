# A compiler crash that took every replica at once

While `FeatureBenchmark` loaded 155,900 short documents into 6 shards on 3 nodes, all three JVMs (Temurin 25.0.3) died within 0.2 s of each other,
18 s after starting. Each had a SIGSEGV in C2's escape analysis (`ConnectionGraph::split_unique_types`) while compiling `RowTable.write`.
Replicas run the same code on the same data, so replication is no protection against such a fault.

We first blamed the mix of searches that follows the load; the crash logs named the method.

| | nodes that crashed |
| --- | --- |
| default options, two runs | 6 of 6 |
| `-XX:-ReduceAllocationMerges`, one run of the same build | 0 of 3 |

`RowTable.write` has since been split into smaller methods. That alone would only avoid the one known trigger, and OpenJDK's tracker has other crashes in this optimization
(JDK-8379129, JDK-8389873), so `bin/node.options` switches it off. What that costs in speed was not measured.
