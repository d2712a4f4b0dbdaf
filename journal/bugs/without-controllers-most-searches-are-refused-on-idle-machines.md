# Without controllers, most searches are refused on idle machines

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** Links to three data nodes took 7 ms each way, and two of three controllers were paused. Of 500 searches a second, 35% and 21% were good in two runs, and the rest were refused or partial. Writes were refused too. It is a cliff: with no delay all were good, and at 10 ms 0.3%, on cores that were 42% busy. No answer was wrong.

**Cause.** Without the controllers' marks, a replica proves itself fresh by asking a peer, and four things add up.

1. The wait for that proof counts as a queue. `QueryWindow` then shrinks at every turn, though refusing does not shorten a proof.
2. Every round and every hedge waits for a new pull, though the replica has mostly pulled since the query arrived.
3. Every batch first waits 25 ms for controllers that are known to be away.
4. A node starts each copyset's part as it is proved, so one job becomes three.

**What was tried.** A prototype of all four made the case 100% good. In the model of 27 machines it took 28% to 99.1%, but reached only 45% with proofs of 15 to 45 ms. The first change alone refused nothing, and left up to 85% of answers partial.
It was not merged, because the second change bears on freshness, and a mutant that reused any earlier pull passed 1,500 seeds of the simulation.

**Test.** `MissedTargetsTest.theYardstickKeepsItsRateWithoutControllers` is expected to fail. It misses 22% in the first second.
