# A short pause of the coordinator lost a lone replica's shards

**Found by** the service tester, a model. With two replicas down, a pause of 100 ms made searches partial that had 2 s.

**Cause.** The pause ended the read of the marks, so replicas had to ask a peer, and a lone one has none. A query kept its first evidence for every
retry.

**Fix.** A batch without the marks takes those of any read that began no earlier than its own (`EvidenceReader`), and a decline starts such a read.
Evidence is still gathered only after its queries arrived: `EvidenceReaderTest` and the mutant `earlier-marks-serve-a-later-batch` hold that.

The tester also read that after one failure the reads got only 25 ms, so that controllers which need 50 were never heard again. `MarkReaderTest` showed
it. They now get the full 75 ms once a second, in an extra read that no query waits for.

**Cost.** While the controllers do not answer, a batch whose shards are declined reads the marks again, one read at a time.

**Test.** `LateShardTest.aLoneReplicaIsSearchedAlthoughOneReadOfTheMarksFailed`, in simulated time.
