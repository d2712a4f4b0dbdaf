# Where a write's time went

With one node failing, write p99 should stay under 50 ms. On twelve machines it was 38 to 70 ms (`91bed8c`). We suspected the marks.
But rows with no fault were as slow, at 48 to 114 ms, and query p99 rose and fell with them. Most of the tail was therefore stalls of whole nodes, and only some of it the protocol.

| cause | how it showed | change |
| --- | --- | --- |
| Collections that class loading and compiling set off, and survivors copied again and again | Pauses of 20 to 70 ms on one core | Neither sets one off, and survivors are promoted early (`2330c91`) |
| A waking loop waited out the compiler's or a fold's turn, at each hop | 1.2% of the time in stalls above 2 ms, and 0.2% afterwards | Short turns for short-lived work (`93184f8`) |
| The log's thread deleted old segments, and writes queued behind the freeing of their pages | The longest writes took 40 to 50 ms, far above the longest fsyncs | Another thread frees them (`b4fd95a`) |
| Waiting for the third replica | Up to 15 ms in the slowest 2% of writes | A grace of 6 ms in place of 12 (`6513375`) |
| A mark waited behind its coordinator's previous command | Marks took 19 to 27 ms with a node stopped | Three commands in flight (`6513375`) |
| Each collection during a merge or a start copied the segment's rows | In a start, the collector took 0.9 to 2.8 s of processor time, and at most 1.7 s afterwards. Five noisy runs each. | Rows are gathered off the heap (`c059d76`) |

The grace is the one trade. A shorter one marks more replicas that were merely slow, and each mark costs a commit at the controllers. We have no count of how many more.

## Result

At half of goodput on one machine, [write p99 is under 50 ms with each fault](../docs/performance-availability.md#one-node-failing), and 7 to 10 ms above query p99
unless the controllers change leader. A data node's fault no longer shows in it: the slowest rows are the first after the bulk load, whatever their fault.

That does not measure the gain. The figures before are from separate machines 2 ms apart, those after from one machine, and the changes were not timed one by one.
