# An unreadable last block of the log went unnoticed

**Found by** the fixer of the bugs of overrides, a model, by reading.

**How it shows.** All three nodes stop just after a write, before their logs' ends are reported, and at the next start the last block of each log cannot be read.
They served without that write, even a takedown, and then deleted the kept files that had it.

**Cause.** A shortened log made its seat `INCOMPLETE` only if it ended before the last report. Otherwise three such replicas were each other's witnesses.

**Fix.** A log that ends in or before an unreadable file is reported as an old one. The node recovers from a witness, or [once the file can be read](a-minute-of-read-errors-leaves-every-shard-waiting-for-an-override.md).

**Cost.** If those blocks are really bad on all three nodes, the shards wait for an override.

**Test.** `KeptLogTest.writesThatNoReportCoversAreNotGivenUpWithTheLastBlock`.
