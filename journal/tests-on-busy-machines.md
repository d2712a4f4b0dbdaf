# Fault tests on busy machines

**`FaultsTest`** asks six processes for complete answers in 250 ms, which a starved machine cannot give. We tried a `timeout` of a minute, with an allowance for the time that Linux kept the nodes from a processor.
A model that had not written it judged it laxer, and the old test is back: the allowance had no bound, it excused waits that the nodes cause themselves, and no real search met its cutoff with a node stopped. So it still needs a machine with time to spare.
It is now tagged `alone`, and the build runs it unchanged after the other system tests, with none beside it. That costs one more test's time, about a minute.
On four cores, with heaps of 768 MB, its slowest search took 52 ms, and 68 ms while another cluster started there. With 16 busy loops as well, each in a session of its own, 16 of 720 searches were partial or refused. Loops that share a session hardly slow it, since Linux gives each session one share, and each node has its own.
The simulation's `StoppedNodeTest` has the same steps, and no machine's speed can fail it.

**`LeadershipTest`** chose the leader and then struck it. One late heartbeat in between makes another the leader, and the test then fails or proves nothing. `LiveCluster.pinLeader` drops the others' requests for votes until the fault is in place.
Another must lead as soon as the change is committed, and in a later term. The test of undecided marks sets its scene again if the leader stepped down before it sent the entry, and judges once.
Each link's losses have a seed. Ratis's own timeouts are still random, and the threads still decide which message meets a loss.

**`TcpNetworkTest`**, in the test of a name that two processes claim, sent its first note every 20 ms until one arrived, and then cleared the queue. After a slow handshake the repeats came later, and were taken for notes of the process that should be refused.
Alone in a new JVM on busy cores it failed 106 of 141 runs. It now sends that note once and waits for it, and passed all 91 runs beside those.

**`SearchApiTest` and `SearchBoxTest`** sent large searches that must get a 400 under the default `timeout`. A starved worker takes over 200 ms to read one, and the answer is then rightly a 429, as it was twice on busy cores.
They now name a `timeout` of a minute, and `Served.quickRefusal` holds the workers to the same 200 ms in processor time. In new JVMs on busy cores they used 84 ms at most.

**`SearchLimitsTest`** gave a costly search 2 s of the clock beside four endless phrases, and failed one loaded run in four. The phrases must first overrun their turns, which are counted in processor time and take 0.6 to 1.3 s of it, so half a core was too little.
We tried holding the processor time of each search thread to the 2 s. A model that had not written that judged it laxer, since it misses a wait while those threads rest, and the old test is back. It still needs a machine with time to spare.

## A command that takes effect twice

`LeadershipTest.everyNodeReadsWhatWasCommitted` failed once, on 32 cores with a load of 140: it read revision 3 after committing 2. By reading, its command had been sent again, which `Controllers.submit` allows. It now sends a command whose second time changes nothing, and [asks for equality again](loosened-tests.md).
