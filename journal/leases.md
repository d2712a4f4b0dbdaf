# Why there are no leases

## The problem

A replica must know that it is fresh before it answers. A lease would let it know with no message at
all: while it holds one, no write is acknowledged without it.

## Options

| | a query pays | a write pays while a replica is stopped | trusts clocks |
| --- | --- | --- | --- |
| read leases | nothing | the rest of that replica's lease | yes |
| marks | one read of the controllers for each batch | 12 ms of grace, and one commit | no |

Leases were not built. Their cost can be read from the pauses in `simulation/study`
([leaderless-writes.md](leaderless-writes.md)): 2.5% of writes meet a replica that stays stopped for
over 50 ms. With leases each of those waits for the pause or the lease, whichever ends first, so the
p99 of writes is about the length of a lease. To keep it under 50 ms, every replica would renew every
20 ms or so, and a collector's pause would cost it the lease. With marks the p99 was 21 ms.

## Why marks won

The wait alone would not have decided it. A lease is safe only if clocks run at nearly the same rate and
a process cannot be stopped between checking its lease and taking its snapshot. A stopped process is one
of the standard faults, and a virtual machine's clock can stand still while it is stopped. What is at
stake is a sealed filing in a search result.

The read that marks need is shared by a whole batch, and the proof at the replica is nearly free: 52 ns
of thread time for 500 shards when nothing is marked.

## What was given up

With the controllers down, a write that misses a replica cannot be acknowledged. Leases would have let
it through after a wait.
