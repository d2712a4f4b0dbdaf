# Take turns off a query's path

[300 one-core machines](one-core-machines.md) held no rate at 99.9%, with half-idle leaves. A query waited for a tick, the marks, a pilot, the ranking and one or two hedges, each at a tick of its own.
Their slow logs also showed answers cut off at 160 ms of 250: on a noisy host the margin for a coordinator's stalls was always on, on top of the 50 ms kept for the response.

## A model with their noise

`PeakStudy -Dnoisy=true` has their stolen time, collections, writes, compiling, dear messages, and a search that costs three times as much without a floor. We tuned its noise to the first row, in three tries.

| the former code | 8,000 a second | 11,000 | 15,000 | 20,000 | medians, ms |
| --- | --- | --- | --- | --- | --- |
| Real, with 20 relays | 99.82% | 99.64% | 82.6% | 65.1% | 73 to 97 |
| The model | 99.63% | 99.17% | 86.8% | 61.7% | 78 to 105 |
| The model without relays | 99.35% | 97.8% | 86.5% | 63.4% | 90 to 123 |

It does not reproduce the 83% at 8,000 without relays, which was measured on older routing. Its bursts of writes were added after the tables on this page.
Its misses are mostly episodes of one copyset, in which one replica pauses and another is weak. There, repeats and pilots were up to two fifths of the jobs.

## What each change gains

Every figure is one run of 10 s with one seed, without relays. One or two episodes decide a run, so half a point is noise.

| at 11,000 a second | good | median, ms |
| --- | --- | --- |
| The former code | 97.8% | 96 |
| All of the next five | 98.9% | 78 |
| Without pilots that go at once, to one sample | 98.0% | 90 |
| Without repeats between ticks | 98.8% | 84 |
| Without less patience for small hedges, surveys and late queries | 98.7% | 79 |
| Without two replicas for a last hedge | 98.5% | 79 |
| With the margin for stalls always on | 98.0% | 77 |

| at 14,000, with no admission | good |
| --- | --- |
| All of those, and the next two | 95.1% |
| Without fewer turns for a replica that usually waits longer | 93.9% |
| Without holding repeats back from fellows that have queues | 94.9% |
| With half the spacing of calls to a leaf that is behind; with 1.6 times | 90.7%; 95.1% |

Fewer probes took 98.8% to 99.2% at 25,000 with jobs of 19 µs. The hedges kept for stragglers, and a sample that skips any late copyset, were not tried apart.
Less patience for surveys was taken out again: it cost answers beside huge queries, and on a survivor.

**On 300 real machines** `22be09b2` completed 100% at 8,000 a second, 99.96% at 11,000, 99.75% at 14,000 and 99.93% at 17,000, with medians of 46 to 63 ms. Those machines were newer and quieter, so not all of that is the code's.
**25,000 is missed:** 83%, or 97.7% without writes. A survey took 40 ms, for one query in twenty, and such queries were most of the logged partial answers. A survey still runs before its pilot.

## The asker's cost

In the model, at 25,000 a second with jobs of 19 µs and no relays, 150 µs of a coordinator's loop for each query gave 99.2%, and 70 µs gave 99.94%. **That halving is missed, and tens of nanoseconds for each copyset by far.**
These are means of four readings of `AskerCostStudy`, with the three builds sharing cores of a full machine. The readings of the first spread from 115 to 154.

| | µs a query | garbage |
| --- | --- | --- |
| Before | 136 | 115 KB |
| Hits are decoded only if their first score can win, and calls without news are not reviewed | 131 | 94 |
| And a copyset's attempts are made together | 118 | 93 |

The profile is flat, and mostly touches memory that has left the cache. An attempt for each query and copyset is about a third of it, and hits a sixth. One record for a whole tick's queries would remove the first. It is not built.
No run with sockets and fake leaves was made.

## Wrong guesses

- **Hedges lacked a floor.** They already had the best one known. Only a relay forgot it, once it had passed parts on.
- **Decoding losing hits was the asker's main cost.** Not doing so gained less than the noise.
