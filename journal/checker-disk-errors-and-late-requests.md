# The checker fails disks, hangs up and replays commands

The checker passed on `f9b1651` with all of that release's worst bugs in place, since it had none of their faults.

Disk errors come from `strace`, which needs no code in the product and no special file system. The first try failed every
`pread64`, and all four nodes died at once: the JDK loads its own classes that way. Reads and writes now fail only on the files that
the data folder has when the spell begins. A run fails if no call was failed, which is how we learnt that the log does not use `pwrite64`.

The new faults come last in a round, so the runs of `.ci/run` are unchanged.

## Failed fsyncs need a segment to strike

f9b1651 gives up its shards if the fsync of a new segment fails. With 65,536 keys and the fault first, all six nodes did so. But the checker's ordinary writes fill no segment, and late in a run there may be none to sync.
Large bulks before the spell did not help: f9b1651 passed, presumably because it commits 16 MB of new segments at once. 24,000 small puts do, even with 4,096 keys, so the fault now begins with those.

Its loss after failed reads is still out of reach. That takes a failed page fault, which is no system call, and f9b1651 falls back on its mapping when `pread64` fails. This is from reading its code.
