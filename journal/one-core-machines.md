# The peak on one-core machines

The target is 25,000 queries and 6,000 writes a second on 300 machines, with slow shards and pauses. [Earlier runs](real-machines.md) held 6,000.

## Thirty machines

**The question.** With the table of young documents, a leaf on one core of a large machine completes 25,000 queries a second. One machine cannot show what the same leaf does on a machine of its own,
where its core also carries the network, compiles and collects. How much of that core is left when two replicas are paused and it gets the whole rate, and which misses are not for want of it?
Thirty leaves of 50,000 documents and 10 shards are the fewest among which two replicas are paused together often enough to count.

**Layout.** 30 leaves with one copyset each, 10 coordinators of 3 cores with ticks of 15 ms, 3 controllers of 2 cores and 3 drivers of 4. 500,000 documents in 100 shards, *unique* queries,
2.4 writes for each 100, slow shards and pauses. Each cell is the share that was good at the first driver, in one step of 25 to 40 s. Answers were checked, and not audited.

| build | 10,000 a second | 12,000 | 15,000 | 20,000 |
| --- | --- | --- | --- | --- |
| The young table, with the former routing (`9617a143`) | 99.98% | | 85.8%, 84.7%, 92.4% | 76% |
| The new routing (`e65b1c62`) | | | 92.5%, 93.6% | 77% |
| The table answers surveys and negations too (`a3946167`) | | 99.78% | 97.7%, 95.5% | |

This cluster is harder on a leaf than a wide one. Its floors are those of a tenth of the documents, so a leaf finds about ten hits for each query and not one, and it runs twice the pilots.

**The leaves were 40% idle while 4% of queries missed.** Sampling each machine five times a second showed the misses to be episodes of under a second, in which one copyset's leaves were full.
On a full leaf the search thread had only 10 to 45% of the core.

| what took the core | how much | what we did |
| --- | --- | --- |
| Messages: the network's tunnel, the kernel and the loop, which all outrank searches | About 200 µs each, in or out, by dividing their time by their count. A survivor gets three times as many. | Fewer messages to a leaf that is behind |
| The optimizing compiler, still at work after four minutes | 3 to 5% on average, but 20 to 50% in those episodes, since a burst takes rare paths | It rests at the priority of merges, and is raised only after two seconds of want. |
| Collections | 20 to 50 ms every 5 s, for only 3 to 5 MB of survivors. Most of it was system time: the first touch of the pages that they were copied to. | A node takes its heap at the start, as `cluster up` already had it do. In `perf/scripts/leaf` at 8,300 a second, pauses fell from 19–35 ms to 6–13 (one run each). |

**Wrong guesses.** We had blamed a quota on the host for stalls of a busy core. A loop that only spun for 5 s lost 2% at most, on all 30. Time is stolen from machines that sleep and wake often: up to 29% on leaves, and 40% on coordinators.
And we had expected the objects that each job makes to be worth removing. Decoding, scheduling and replying come to 5.5 µs a query, of which no part is over 1.

## Three hundred machines

**The question.** Thirty machines say that 25,000 will not hold yet, but cannot say what does, or what fails first. Only a hundred copysets give a leaf its true floors and its true share of pilots,
and only they load a coordinator's network with every copyset at every tick beside 6,000 writes a second. Is the limit then the survivor, the coordinators' network, or the many small stalls of 300 machines?
The answer decides whether further work goes into the ranker, relays or hedging.

**No rate that was tried held 99.9%.** [The record](runs/separate-machines.md#300-machines-of-one-core) has the layout and the rows. These machines were a generation older than the thirty, and their hosts busier.
Each cell is one step of 25 or 30 s with slow shards and pauses, over all drivers.

| | 8,000 a second | 11,000 or 12,000 | 15,000 | 20,000 or 25,000 | median, ms |
| --- | --- | --- | --- | --- | --- |
| 12 coordinators that ask the leaves, with ticks of 20 ms | 83.5% | 71.0% | 58.1% | 43.3% | 82 to 103 |
| 20 relays in four cells, ticks of 8 to 10 ms, and fewer messages to a leaf that is behind | 99.82% | 99.64% | 82.6% | 65.1% | 73 to 97 |

The second row's changes were not tried apart, and its leaves had been compiling for nine minutes longer. An earlier build, on other machines, completed 95.1% of 8,000 and held 6,000.

**The askers and the stalls come before the survivor.**

- Without relays a coordinator's loop took about 500 µs a query, where the simulation, which has no sockets, gives 60 to 90. It sent 5,500 requests a second. Work was taken from a silent leaf 400 times a second, while the leaves were half idle.
  From reading the code, the window then narrows because the worst of a hundred copysets always shows a wait, and answers take half of their time for other reasons.
- A query takes too many turns: a tick, the marks, the pilot, the ranking, a hedge, and for one in ten a second hedge. With relays the median was 60 ms without slow shards and 80 with them, so one stalled machine on the way leaves little time.
  At 8,000 and 11,000 the misses were a few in most seconds, and not episodes.
- A leaf's search took 42 µs, at about 4,500 a second, and its loop 18. Scoring survivors was 23% of that search, sifting 20%, compiling and binding 16%, and fetching 6%.
  By [the model](routing.md), 25,000 needs 24 µs. A lone survivor completed 99.7% of 10,000 a second.
- A relay's loop was 43% busy at 15,000, and its profile is flat.

**Wrong guesses.** That the better floors of a wide cluster would bring a search down to 25 µs. That 300 machines need no relays. And that one driver speaks for all: the first saw 99.94% at 8,000, and all eight 99.82%.

**Next,** in this order: take the pilot and the marks off the query's path, or run them side by side; send a hedge without waiting for a long tick; admit by a signal that a hundred copysets' noise does not trip; and only then the leaf's fixed cost.
Leaves of two cores were not tried.

## Three hundred again

**The question.** A query now takes fewer turns, admission goes by a queue that stands, and a leaf's search is cheaper. A simulation with the noise of those machines reproduces their old figures,
and expects 99.9% at 10,000 to 12,000 a second, with a cliff at 15,000 where a slow machine's fellow is paused. Its noise is fitted to one run, and only a hundred real copysets can tell whether it is right.
If the leaves are then the limit, leaves of two cores should carry 25,000, and would show whether the rest of the path can.

`22be09b2`, with 24 relays in six cells. These machines were of the newer generation, and their hosts took only 3% of a leaf's time, so **the gain over the first run is not the code's alone**.
[The record](runs/separate-machines.md#300-machines-of-one-core) has the rates: 17,000 was met and 14,000 missed, each once. A leaf's search took about 34 µs, and its loop 14.

**25,000 fails with the leaves 43% idle.** Each row is one step of 22 or 25 s at that rate.

| trial | good | what it says |
| --- | --- | --- |
| Slow shards, pauses and writes | 85.3%, 76.6% | Two misses in three are refusals. |
| Twice the relays, on the same machines. They stayed for the rows below. | 83.3% | Their loops had been 37 to 64% busy, and one on a starved machine often lost its whole cell. But they are not the limit. |
| No writes | 97.7% | |
| No faults | 93.4% | The misses come in every other second, with the bursts of writes. |
| All writes and an eighth of the queries through seven coordinators, and the other queries through five | 98.4% at the seven, 71% at the five | Nor is a coordinator's network. |

In a burst of 200 ms at 21,000 a second, 14 to 18 of the 300 leaves were full: a third or more of such a core went to the network, the log and indexing. For up to a second afterwards
the leaves searched a third less than before, and were more than half idle. So the window closes on a queue that would have passed, and opens slowly. It aimed at 95 ms, where a query already took 65 to 85.

**Wrong guesses.** The relays, and then the coordinators' network, as above. Spreading a burst out would need most of a write's 250 ms, so we did not build it. Since the leaves were not the limit, we did not try two cores.

Every leaf gets every query, so all meet a rare branch together: once, 273 of them were compiling in the same 200 ms. At the compiler's low priority the searches kept their share.

## Three hundred, with the mended window

**The question.** The window now aims at a query's time without a queue and 55 ms more, so a burst of writes should no longer close it. That was tuned in a model whose bursts we made up, and one machine has neither a hundred copysets nor their dear messages.
Are the leaves still idle while queries are refused? Which rate holds for the whole three minutes? And do the four rows without pauses hold at 25,000, where no leaf is left alone with the whole rate until the last?
We do not expect 25,000 with pauses: a lone survivor would need 1.2 cores.

`e0c97ec2`, with 30 relays. **14,000 held all five rows at 99.9%, and 25,000 was 84% good, as before the mend.** [The record](runs/separate-machines.md#300-machines-of-one-core-again) has every step.

**The idle leaves had misled us.** The mean leaf was 55% busy at 25,000. But some thirty machines were far slower than the rest, and the missing shards kept naming the copysets that had two of those.
Their leaves were 71 to 75% busy with all three up, and full whenever one was paused or a burst of writes came. Every query needs every copyset, so the slowest of a hundred sets the rate.

To see whether the window refuses too much, the commit "Try windows, ticks and margins that change while askers run" went through six settings three times, for 8 s each, at 25,000.

| | good, in each turn |
| --- | --- |
| As it is | 86%, 81%, 59% |
| A queue must stand eight times as long to count | 87%, 79%, 61% |
| The window never narrows below 400 | 79%, 65%, 27% |
| and ticks of 15 ms | 26%, 63%, 1% |
| and ticks of 5 ms in their place | 31%, 6%, 1% |
| and the usual ticks, with 25 ms more until the cutoff | 52%, 6%, 2% |

Without the window the cluster collapses within seconds and mostly stays so, and each later row inherits that. So the last three rows say nothing of ticks or margins, and the first row's third turn is a recovery, which took 4 s.
**The refusals are for want of capacity, and our reading of the second run was wrong.**

Two things came to light that one machine had not shown.

- **All leaves replaced their young tables together,** six minutes' writes after building them, since all get writes at one rate. For 16 s that took a tenth of each core, and about 200 of the 300 were full. It fell in the third turn above.
  Each table now ends at a random point in the second half of its room. That makes a third more builds, and was not timed by itself.
- **Cold leaves miss what warm ones hold.** With 11,000 offered from a minute after the load, the slow machines gave a third of their core to the compiler and took over a minute to build their first table.
  That step was 90% good. **This is not mended.** In `perf/scripts/leaf --cold` at 10,000 a second, just after its load, the first build got 4% of the core. At the searches' priority it got 12%, and above it 24%.
  All three completed under 31% of the queries after 48 s, in one or two runs each: a cold build takes 10 s where a warm one takes 3, while the compiler is busy with the searches. Building before any search comes would cost every idle collection its memory.

## Three hundred of two cores

**The question.** The slowest leaves are the limit, so nothing has yet shown whether coordinators, relays, controllers and the writes' path carry 25,000 and 6,000 a second at 99.9%.
With two cores a lone survivor has room. Fewer machines would not do: what is in doubt is the tail of a hundred copysets and their relays. We run the five rows once, and stop.

**Two cores did not hold 25,000 either: 89.8% were good with slow shards and pauses, and no row was met.** Short steps gave 99.89% at 10,000 and 99.71% at 18,000. [The record](runs/separate-machines.md#300-machines-of-two-cores) has the rows.

These machines were of the older generation, and their hosts busier, so the run does not compare with the last. Leaves used 0.83 of their two cores on average.
But 13 of them lost over a fifth of their time to their hosts, as did two coordinators and a relay, and which ones changed from minute to minute.
The partial answers mostly lacked a whole cell or a whole copyset, and the slow log named a few relays. [Steering around those](starved-askers.md) made no difference that we could see.
So the question stays open for machines that have their cores to themselves.

A query crosses one coordinator, six relays and a hundred leaves, each with one loop that every message must pass. At a median of 60 to 87 ms, two stalls of 50 ms on the way use up its time.
What is left to try is a shorter path: no survey for rare words, which took 40 to 100 ms for one query in twenty, and asking two relays at once.
