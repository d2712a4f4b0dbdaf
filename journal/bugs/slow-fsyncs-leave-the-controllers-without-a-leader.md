# Slow fsyncs left the controllers without a leader

**Found by** a tester, a model, whose script was lost. The fixer of health, a model, showed it again on real Ratis servers.

**How it showed.** With fsyncs of 100 ms, a lost leader was never replaced. So no write that needed a mark succeeded, and no data node could start.

**Cause.** An election takes four durable writes in a row, of up to two fsyncs each, and Ratis gave it 150 to 250 ms. The other controllers also stood before the first candidate had written its term, and split the vote. With fsyncs of seconds, `Progress` took that write for idleness and opened the log again.

**Fix.** `ElectionPace` measures the disk by the last vote that it wrote. A candidate waits for twice what an election should take, and twice as long again if that was too short. A controller that has agreed to another's standing holds back for the length of an election, once in a term. Before a server is called idle, the steward waits out a durable write of its own.

**What was weighed.** Longer fixed timeouts would slow every failover. Ratis reads its timeouts once, except those of its first election, so the fix sets Ratis's private flag for that election. `SlowFsyncTest` fails if a new version of Ratis drops the flag.

**Cost.** None on quick disks. The first election after the disks turn slow is lost, since it is what measures them. In the test a new leader took about 15 fsyncs.

**Test.** `SlowFsyncTest`.
