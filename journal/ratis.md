# Ratis over our own network, and what its source showed

## Transport

With gRPC, Ratis would need a second port, a second TLS set-up and its own threads, and the `cut`
fault would miss it. It was not built. Our transport is four blocking calls over `Network`. It is
also where a restarted controller is kept from voting. In a six-node cluster under load, controllers
had 54 to 60 threads and another node 44, before Raft's messages got one more.

## What we assumed, and what 3.3.0 does

| found in its source | what we do |
| --- | --- |
| A pause of 60 s closes the server for good. | The threshold is ten years. A real process stopped for 65 s made a majority afterwards. |
| A leader that lost its majority keeps out of elections for 10 s. | 700 ms. |
| It syncs no folder, and no snapshot that it receives. | We sync them before we answer. |
| Segments are filled with zeros, so a torn tail fails its checksum and the server does not start. After a power cut that could be all three. | The log is cut there, and treated as an old disk. |
| A follower's match index never falls, so one whose disk went back is still counted, and can be sent the same place for ever. | We reset it when the follower reports less. |
| A leader commits nothing that it has not flushed itself. | It hands over after 300 ms, but only if a majority has flushed further. Otherwise slow disks everywhere would mean endless elections. |
| A follower that is slow to flush looks dead, and the leader steps down. | The follower says that it is still at work. |
| Each commit is logged as one more entry. | Off. |
| The log keeps whatever an absent follower lacks. | It is purged up to the snapshot. |

## The five seconds that we missed

All tests passed. But when we timed the first commit after stalling the leader's disk, again and
again, 7 of 120 took 4.5 to 4.7 s, and the rest about 0.3 s. We first blamed the busy machine's disk,
but it happened on a RAM disk too. A leader that steps down holds the server's lock and waits 5 s for
its appenders, and an appender that has just been told of a higher term waits for that lock. The
deposed leader was frozen, which showed only when the next fault needed it. Our transport now reports
the higher term itself, without the lock. After that the longest of 60 was 336 ms.

## Leader changes

The election timeout was 200 to 350 ms here, and [is now shorter](write-latency.md#under-pauses). The machine was busy (load 35 to 70 on
32 cores).

| | least | median | most |
| --- | --- | --- | --- |
| in one process, 60 times: first commit after the leader is cut off | 197 ms | 337 ms | 506 ms |
| the same, its disk stalled | 270 ms | 294 ms | 336 ms |
| six processes, 8 times: slowest write after the leader is stopped | 276 ms | 362 ms | 540 ms |
| the same, cut off | 186 ms | 276 ms | 420 ms |
| the same, its disk stalled | 305 ms | 328 ms | 349 ms |

No write failed. An earlier series of 60 cuts had one of 947 ms. Over 80 s of loading and querying at
that load, the last 40 s with the standard pauses, the leader changed once.
