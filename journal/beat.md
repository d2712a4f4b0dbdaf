# One beat for a node

## The problem

At `622e13dd` a query waited for a rest of its HTTP thread, for a tick, and for another rest on its way out, and a write for a timer of its own. Each woke a thread for a few requests, whose code and data [had left the caches](cost-of-a-request.md).
On six nodes that was 640 µs a query outside the search threads, against about 500 in them. On 27 machines the median at light load was 38 ms, with round trips of 3.

## The design

| part | job |
| --- | --- |
| `BeatReader` | A client thread reads its sockets at multiples of the period. Between them tasks and timers wake it, and packets do not. It stays awake while an upload, a download or a TLS handshake is under way. |
| `SocketBeat` | The last thread to finish hands what all have read to each loop, as one task. |
| `Ticker` | That batch reads the marks and ticks at once, whatever the pace of messages. The tick waits for the marks for up to three quarters of a beat, and no longer misses them by a millisecond. |
| `BeatPacer` | The period: none, or 2.5, 5, 10 or 20 ms. Beside searches, small writes go at every fourth beat, and at least every 40 ms. |

`PacedLoop`, `RoundPacer`, `CallBatcher` and `ArrivalQueue` went. The log still lingers, for 2 ms in place of up to 4, since several coordinators write to it.

## What it gains

`perf/scripts/steps --threads --docs 500000 unique:28:12:14000 unique+faults:6:12:11000 unique:1:4:50` on 32 cores, with six nodes. `622e13dd` and `aefeff6e` took three turns each, and cells are medians. The later build also has the table of all words and the new admission, so **these are not the beat's figures alone.** Its batches were still divided among the replicas.

| µs a query | clean, before | after | slow shards and pauses, before | after |
| --- | --- | --- | --- | --- |
| clients | 202 | 173 | 195 | 166 |
| coordinator's loop | 86 | 62 | 117 | 91 |
| replica's loop | 132 | 93 | 178 | 133 |
| control | 43 | 21 | 61 | 31 |
| writes' loop | 55 | 28 | 60 | 29 |
| log | 23 | 12 | 25 | 12 |
| puts and look-ups | 76 | 58 | 74 | 54 |
| the rest | 46 | 27 | 55 | 44 |
| **all but searches, merges and compiling** | **642** (635 to 675) | **475** (429 to 481) | **770** (765 to 771) | **557** (546 to 640) |
| steps that were met | 1 of 3 | 3 of 3 | none | 3 of 3 |
| median and p99, ms | 61, 213 | 26, 65 | 31, 176 | 26, 73 |

**That is 0.74 and 0.72. The aim was 0.6, and is missed.** The old build still compiled twice as much in the clean step, which may explain its latency there. The idle median was 3 ms in all six runs, and loads took 46,000 documents a second before and 45,300 after (40,900 to 46,700).

Each change by itself, on three nodes that shared four busy cores, with 2,000 to 2,200 queries a second at one coordinator. These are single runs, and differ by a fifth.

| µs a query | writes' loop | log | replica's loop | puts |
| --- | --- | --- | --- | --- |
| `622e13dd` | 32 | 40 | 136 | 75 |
| The beat, with writes at each one (under a profiler) | 44 | 54 | 183 | 94 |
| Writes every 40 ms, logs followed a third as often, and longer beats | 18 to 21 | 15 to 19 | 83 to 105 | 59 |

**The write path was most of the replica's loop,** with five hand-offs for each batch. On 27 machines it was nearly half of a coordinator's messages. The price is the writes' median, which went from 14 ms to between 38 and 50.

## Clients that wait for each answer

A beat holds each of them to one request a period. The first rule went by the machine's load and by how many requests overlap, in the belief that the load would fall and take the period with it. It does, but only once half of the cores are idle.

| requests a second, before and after | 1 client | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| Searches, by load and overlap | 445, 475 | 1,402, 800 | 5,066, 1,753 | 5,707, 5,442 |
| Searches, with the sample below | 511, 513 | 2,042, 2,033 | 7,284, 7,664 | 13,268, 13,007 |
| Puts, by load and overlap | 194, 189 | 710, 611 | 2,651, 1,587 | 6,049, 5,077 |
| Puts, with the sample | 453, 424 | 1,121, 1,306 | 3,026, 3,483 | 7,076, 7,696 |

Such clients all come back early in a beat. So at one beat in four a thread also reads after two thirds, and the period is halved if the last third gathers almost nothing.
The kernel's time of arrival is too coarse for that. Comparing arrivals with answers would mistake an evenly paced sender for such a client.
It cannot see clients that rotate among coordinators on different machines, nor a few among steady traffic. The load bounds what those lose.

## Timers after the beat

The simulated cluster of `PeakStudy`: 27 nodes of 8 cores with three copysets each, 10 coordinators, no pilots, 22,000 queries a second, slow shards and pauses, and four seeds.

| | median, ms | p99 | messages a second |
| --- | --- | --- | --- |
| Light leaves: no beat | 36 | 76 | 73,000 |
| a beat of 10 ms | 36 | 78 | 66,000 |
| of 20 ms | 43 | 85 | 53,000 |
| Busier leaves, a beat of 10 ms | 43 | 88 | 72,000 |
| with no `Express` | 44 | 88 | 66,000 |
| with every hedge sent within 3 ms | 40 | 83 | 83,000 |
| with no `Express`, and ticks of 3.3 ms | 40 | 84 | 81,000 |
| with replies that linger 2 ms, or 16, in place of 8 | 42, 43 | 85, 87 | 74,000, 72,000 |

So the timers of hedges and replies are worth 3 ms, at a seventh more messages, and they stay. `Express` is still needed where ticks are 10 to 20 ms. With saturated leaves a beat changed no share of misses.

## What the simulation shows

The scale `BEAT` runs it with a `FixedBeat` of 2.5 to 20 ms. An earlier trial had reported late answers, and those end once no timeout is shorter than the beat, which is all that the manual promises.
Of the first 3,000 seeds one failed, with [a wrong answer](bugs/a-creation-and-a-put-both-say-created-across-a-move.md) that needs no beat.

## Not built

- **Merged loops.** On a beat, waiting and waking are 15 to 23% of each loop, and about 9% of all outside the search threads. Merging could save half of that, and a bulk or a large catalog would then delay queries.
- **Our own HTTP codec and parser.** The clients' threads are now the largest part, and their profile is flat: the kernel 29%, parsing the query 23%, Netty's codec 5%, rendering 7%. Asking the kernel for the time of arrival once, and no longer tracking buffers, took off about 2% by the profile, and were not timed.

## Wrong guesses

- **A batch makes a request much cheaper to parse.** It gained a seventh. Most of the gain is in fixed costs.
- **The coordinator's timer for writes bore only on cost.** It also [hid a livelock](bugs/rivals-split-two-live-replicas-for-good.md).
- **A loop serves its sockets between a task and what that schedules.** `PeerState` relies on that to see a hang-up, and a resting thread did not. It now asks for a read.
