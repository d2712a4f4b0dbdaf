# Traffic on a wide cluster

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

## One leaf

```sh
perf/scripts/leaf --dir D --core 0 --others 1-3
perf/scripts/leaf --dir D --core 0 --others 1-3 -- --slow-shards --rates 3000,3000,8000,8000,12000
```

A real data node runs on one core, with 50,000 of an archive's 5 million documents in ten shards, and takes 60 updates a second.
Three real dispatchers ask it every 20 ms, as a third of ten coordinators would. They send *unique* queries for 20 titles, with the archive's statistics and a pilot's floor,
and one pilot for each 20 queries. A leaf among 300 gets 8,300 of 25,000 queries a second, and all of them while both of its peers are paused.
The node's compiler runs on the other cores, and is not counted. Messages go over loopback, without TLS. The figures were recorded at `c8a4645`.

| for each query, its share of pilots and hedges included | clean | slow shards | budget |
| --- | --- | --- | --- |
| bytes to the leaf | **86** | **95** | about 80 |
| bytes from it, with 0.83 hits | 70 | 71 | |

The times are from a virtual machine (AMD EPYC) that other work kept busy, in steps of 10 s over four runs. The best and the worst warm step differ by that work more than by anything else.

| µs of the leaf's core for each query, clean | best at 8,000 a second | worst at 8,000 | best at 16,000 | budget |
| --- | --- | --- | --- | --- |
| search threads | 36 | 62 | 32 | |
| loop and sockets, for queries and writes | 9 | 14 | 4 | |
| storing the writes | 4 | 11 | 7 | |
| all, with the collector | **50** | **89** | **44** | 30 |

Slow shards added about a fifth. The leaf completed every query at 16,000 a second in one run, and about 70% in the other three.
[The journal](../leaf-overhead.md) says where the time goes.

## Messages for writes, following and heartbeats

```sh
verify/simulation/traffic 300 15   # data nodes, and seconds to count
```

The real cores run in simulated time, with 1,000 shards, the default copysets, 12 coordinators and 5 controllers.
There are 6,000 puts a second of 1.6 KB, one to a request, and no queries or faults. The figures were recorded at `aafaf07`.
Each cell is what one node sends plus what it receives in a second, as messages and KB. TCP's headers, HTTP and Raft's own messages are left out.

| data nodes | 132 | 300 | 1,000 |
| --- | --- | --- | --- |
| copysets | 161 | 200 | 844 |
| a data node's writes | 539; 240 | 238; 106 | 72; 32 |
| its following | 20; 15 | 8; 6 | 10; 2 |
| its following with no writes | 10; 0.4 | 5; 0.2 | 7; 0.3 |
| its heartbeats | 16; 1.0 | 8; 0.5 | 8; 0.5 |
| a coordinator's writes | 5,928; 2,644 | 5,959; 2,649 | 5,958; 2,639 |
| its heartbeats | 24; 1.4 | 24; 1.4 | 24; 1.4 |
| a controller's heartbeats, on average | 536; 33 | 586; 37 | 1,706; 110 |
| write median and p99, ms | 10.4 and 15.1 | 9.7 and 14.5 | 9.4 and 13.4 |

The times assume round trips of 0.4 to 2 ms, steps on the disk of 0.5 to 3 ms, and no wait for a processor.

A write takes 12 messages at its coordinator, and on a wide cluster two writes seldom share one. A coordinator that also serves queries
should count these against its machine's network, or writes can be sent to coordinators of their own.
A relay has only heartbeats, as many as a data node. Each read of the marks adds two messages at every controller. The leader alone answers heartbeats.

## The controllers

```sh
perf/scripts/controllers
```

It starts five controllers on two cores each, 1,000 light members that have connections but no data, and 24 coordinators that each
read the marks 300 times a second and ask for health once. [Membership](../../docs/operations/membership.md#large-clusters) has the limits that apply.

Two runs on a virtual machine of 32 cores (AMD EPYC) that other work overloaded, with a load average of 150 to 250.
It has not been run on a quiet machine.

| after | green within, at `8ef164c` | at `7590bc3` |
| --- | --- | --- |
| the founding | 33 s | 55 s |
| a restart of all data nodes | 26 s | 35 s |
| a restart of all controllers | 16 s | not finished: the run was stopped |

At rest the busiest controller used 0.34 and 0.25 cores, and the median read took 20 and 7 ms. While the data nodes restarted, over half of the reads took more than 25 ms.
