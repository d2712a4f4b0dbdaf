# A coordinator's own loop is a queue

**The problem.** The yardstick was offered 35,000 searches a second for 180 s, about a tenth over its capacity. 77% were good, and 12% of the admitted were partial, on data machines that were 83% busy.

**How we knew the cause.** Of 499,000 partial answers with a cause, 452,000 named a busy coordinator, and 198,000 further misses a stalled one. Three coordinators of the ten had most of them, for seconds at a time. A coordinator's loop of searches is one thread, which takes over half a core at 2,500 a second. At 3,500 on a slower host it is full.

The load model could not show that, because a loop's tasks took no time in it. With `BusyLoop`, and three coordinators slower by half, it gave 72% good and 13% of the admitted partial, with the same causes in about the same order. A trace of one coordinator showed what its window believed:

- A search waits for the loop about ten times, and the window counted one tick's delay, once.
- A full loop works in convoys. Its ticks are 20 to 50 ms late for 150 ms, and then prompt for a moment. In each lull the queue seemed gone, every place lapsed, and the slack let in the next convoy.
- So the crowding counted down as often as up. Searches used all of their time for over a second, and the cluster was not found full.

**The design.** `LoopLag` takes the mean lateness of the ticks over 150 ms, and the window adds ten times that to the leaves' queue. While that is over 50 ms, crowding counts four times over, since no replica's return will end it. While searches are refused, the mean falls four times as slowly.

## What was tried

All of this is simulated, with the real askers. The first table has ten coordinators at 35,000 a second, three of them slower by half, in four seeds of 4 s. Its loops were a tenth dearer than in the later tables.

| | good | partial, of the admitted |
| --- | --- | --- |
| Before | 73.4% | 11.2% |
| The mean lateness counts 4 times | 83.1% | 0.9% |
| And a search that finds no line is also refused if the loop took too much of its time. Not kept. | 83.0% | 0.8% |
| And it counts 8 times | 84.1% | 0.2% |

Taking the greater of the loop's queue and the leaves', in place of their sum, left 1.1% partial with pauses where the sum left 0.8%, and spared nothing in faults.

What was left came in the first second of an overload. Here one coordinator that can serve about 3,100 a second is offered 4,800 or 5,000, in 16 seeds of 2 s.

| | served a second | partial, of the admitted |
| --- | --- | --- |
| The mean counts 7 times | 2,785 | 2.7% |
| And its crowding counts four times over | 3,030 | 0.6 to 0.7% |
| And a tick counts as no later than the one before | 2,701 | 5.9% |
| As at most three times as late, and the mean counts 10 times. Kept. | 3,133 | 0.03% |

The last two rows were tried because the second failed `MissedTargetsTest.twoStarvedReplicasMissLittleWhileTheThirdIsPaused`, with 4.4% where 3% are allowed. A host that took a quarter of a coordinator's time passed for a full loop. With the kept rule, 16 runs of faults on such hosts miss just what they missed before.

## On real processes

`perf/scripts/full-loop` ran on a machine of 32 cores that ran nothing else, with 18 data nodes and one coordinator whose loop shares a core. It serves 4,000 to 4,900 a second. The two builds of each pair took three turns each, in steps of 8 or 10 s, and no answer was wrong. A search that no shard answered counts as refused.

| | good a second, of 5,500 | partial, % of the rest | good, of 12,000 | partial |
| --- | --- | --- | --- | --- |
| Before | 1,393; 426; 277 | 54; 87; 87 | 1,717; 139; 2,404 | 33; 77; 28 |
| `LoopLag` as above | 4,179; 4,880; 4,406 | 4.0; 0.4; 2.3 | 4,637; 4,689; 4,592 | 3.4; 3.6; 5.8 |
| The same, in a second pair | 3,666; 4,314; 4,066 | 3.4; 3.1; 4.9 | 3,642; 4,202; 4,442 | 4.1; 4.7; 4.6 |
| And the next two rules. Kept. | 4,101; 4,110; 4,254 | 1.8; 0.2; 0.4 | 4,380; 4,777; 4,857 | 1.0; 0.2; 0.1 |

The model had not shown the few in 100 that were left. They came in bouts, every two to four seconds. We took it that the loop became prompt behind the refusals, its queue was forgotten, and the next searches swamped it. So the mean now falls slowly while searches are refused. And where the loop is the longer queue, a search that it has left too little time is refused though it finds no line. That rule alone took about a quarter off the partial answers, in a pair of its own.

**Still missed.** The first second at 5,500 still has 640 to 830 misses that are not refusals. And in most runs of every build, 4 to 14% of a first step at 2,500 missed, where a second step at that rate missed none. Slow shards begin with that step, so we suspect code that is compiled again, and did not trace it.

On the yardstick, with `LoopLag` but without the last two rules, 35,000 a second gave 4,947 partial answers where the old build gave 103,763. The share that was good hardly moved, from 82.3% to 82.5%. Another run of the new build had 5,016 and 80.9%, with drivers that stalled.

## Wrong guesses

- **A few slow data machines saturate first.** They are named in the misses, but beside a busy coordinator, whose ticks had not yet sent the hedge or read the reply.
- **[Strictness in a flood](floods.md) had caused it.** No rule before that saw the loop either, by our reading of the code. The earlier build was not run again.

## Not done

- **A second loop of searches** would raise a coordinator's capacity, but would halve each batch and double the leaves' messages. More coordinators do the same.
- **A relay's loop** still counts once. A coordinator takes the longest queue that any relay reports, so ten times one starved relay's would hold back searches that its fellows can serve.
