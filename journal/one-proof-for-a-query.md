# One proof by a peer for a whole query

**The problem.** With two of three controllers paused, the 27 machines served 26% of 25,000 searches a second, and were 29% busy. In another run, 62% of all misses came while the controllers were restarted one at a time, since a second one was now and then paused. [The bug](bugs/without-controllers-most-searches-are-refused-on-idle-machines.md) has the four causes.

**The rule of freshness.** A pull of a peer's log proves a query if it began after the query arrived. A replica used to know that only from the arrival of each message, so every round and hedge needed a new pull. Now evidence without marks names the coordinator's process and the number of its read. A query arrives before its read n begins, which is before any message with a number of n or more is sent. So any pull that begins after such a message has come will do. That uses no clock.

A prototype of this was held back, because an unsafe variant passed 1,500 seeds: the simulation's challenges carried no numbers, and real searches are routed around replicas that are behind. The challenges are numbered now, and each is shown twice.

| mutant | caught by |
| --- | --- |
| Any remembered pull serves a numbered read | seed 15 |
| A pull counts from its end | seed 19 |
| An earlier read's sign stands for a later read | seed 87 |
| All coordinators share one count | seed 513 |
| A batch names the read before its own | `EvidenceReaderTest`, which is tried first |

## What each part gains

The model of the 27 machines at 25,000 a second with slow shards: the mean and the worst of four seeds of 2 s. Its proofs take a random time that was fitted to the real run, and need a peer that is not paused. Each row leaves out one part.

| proofs of 15 to 45 ms | missed | worst | median, ms | leaves busy |
| --- | --- | --- | --- | --- |
| Release 0.6, in the earlier model | 96.5% | | | |
| The prototype, in the earlier model | 55% | | | |
| **All parts** | **0** | 0 | 83 | 63% |
| Without numbered reads, and so without the next | 29% | 37% | 176 | 72% |
| Without announcing a read to all leaves | 3.5% | 7.6% | 144 | 68% |
| Without leaving the proof's wait out of the askers' times | 0.09% | 0.23% | 87 | 69% |

- **Announcing** was not in the prototype. A pilot, the ranking and a hedge go to different leaves, so even with numbered reads a query waited for three proofs in turn. With proofs of 8 to 25 ms it took the median from 103 ms to 64. It costs a coordinator about 16 small messages a beat, so it is not done with relays or over 64 leaves.
- **Leaving the wait out** looked like the heart of the fix, and is the least part once the others are there. Alone, it refused nothing and left up to 85% of answers partial.
- **Waiting less for late controllers.** With outages of 300 ms in each second, waiting 75 ms missed 1.7% (at worst 3.3%). Waiting 15 ms and three usual reads, and not at all behind an overdue read, missed none.
- **A leaf's patience** was 45 ms, and a decline only started the same wait elsewhere. It now waits up to 120 ms while pulls keep ending, and declines after 40 if none does.
- **A pilot's patience** is half as long again without marks. With proofs of 30 to 70 ms, that took the misses from 9% to 0.4%.

| all parts | missed | worst seed |
| --- | --- | --- |
| Proofs of 8 to 25 ms | 0 | 0 |
| The same with pauses, in twelve seeds | 0.44% | 3.0% |
| 30 to 70 ms | 0.4% | 1.0% |
| 50 to 100 ms | 18% | 26% |
| 225 leaves at 12,000 a second, without and with relays, in two seeds | 0; 0.01% | 0; 0.02% |
| A flood of 60,000 a second, 10 to 30 ms | 35,000 good a second | 32,400 |

## On real processes

Ten on four cores, with 3 ms each way to six data nodes, slow shards and 400 searches a second, in one run of each once warm. Every search was good and no write was refused: for 15 s without a majority, also while data nodes paused; through pauses of two controllers for up to a second; and through a rolling restart of the controllers beside pauses.

On the 27 machines, 31 s without controllers had 84% good, where release 0.6 had 26%. That run had pauses and the earlier one had none. Its hosts stole 12% of the data nodes' time, and seconds without any fault had 91 to 99.99%. The median rose from 80 to 120 ms. So the aim of 99% is met in the model and not shown on the machines. That build had neither the pilot's patience nor the rule that spares puts, and some puts got 429 in the seconds when half of the searches did.

## What stands in the way

- **Two paused replicas of a copyset.** Their survivor cannot know that it has every write. With each node paused 1% of the time, some copyset of 27 is in that state 0.8% of the time, less what a search outwaits. No fix is possible without trusting a clock.
- **A proof waits for the replica's own indexing** of what its peer already shows, so it is slowest on a starved node.

## What failed

| tried | outcome |
| --- | --- |
| A longer allowance for proofs: three medians, or 1.5 times the 80th or 90th percentile | No gain with proofs of 30 to 70 ms. I had blamed needless hedges, and the cause was late pilots. |
| Taking a leaf's distance off its silences too | It missed 4.2 and 15% at 20 and 24 ms there and back, against 4.7 and 25%. That is too little for a change to when a node counts as silent. |
| Believing the first probe's round trip as a leaf's distance | It often goes to a paused leaf, and then hid that one's queue. `PeakTest` caught it. |

Distance itself is left out of the queue. In the model with controllers, 20 ms there and back missed 39% at 25,000 a second, and now 5%. At 30 ms and 8,000 a second it missed 50%, and now about 1%. From about 35 ms, a pilot, a ranking and two hedges no longer fit the deadline.
