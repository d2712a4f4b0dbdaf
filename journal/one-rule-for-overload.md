# One window and one queue

**The problem.** On 27 data machines of 8 cores, nine misses in ten at 20,000 and 25,000 searches a second were refusals, while those machines were a third idle, and 11% of the puts were refused. Five classes decided that, and corrected one another: `Strain` tightened `Admission`, `QueryWindow` and `ReadQueue`, and a signal that some copyset was "held up" loosened the window again.

Every figure here is simulated, with the real askers.

## The refusals were real

`PeakStudy` with 27 leaves of 8 cores, 10 coordinators and one copyset a node gave that picture: at 25,000 it missed 10 to 12%, eight or nine in ten of them refusals, with the leaves 61 to 68% busy. The model first needed two repairs. Below 60 nodes it had ranked every query twice, and it charged writes to one core only.

**Wrong guess: a better rule would serve those searches.** A search needs every copyset, so the weakest one rules, and a pause takes a third of it. Four seeds of 12 s, with slow shards and pauses:

| % missed, and refused | 18,000 a second | 22,000 |
| --- | --- | --- |
| The old rules | 0.73, 0.32 | 5.8, 3.6 |
| The new ones, before their last tuning | 0.93, 0.70 | 5.8, 4.7 |

Seeds differ by more than those rows. A rule that let work wait 85 ms at the leaves refused 2.7% of 25,000 in place of 9.5%, and missed 18% in place of 12%, since the hedges of slow shards no longer fitted. So the new rule gains simplicity and the puts. Capacity has to come from [spreading a node's shards](placement.md), and from [fewer jobs](fewer-jobs.md).

**Second wrong guess: the leaf's one loop was full.** The model's was. The real ones were at most 44% busy.

## The rule

The window has `rate × aim` places, where the rate is that of the searches that have lately ended. A place is held until its search ends, or for `25 ms + queue + 5 × (queue − 18 ms)` if that is sooner. So with no queue the window hardly limits anything, and nothing need say that a copyset is slow for another reason. `Strain`, `Places`, `ArrivalQueue` and that signal are gone.

`Patience` is the old rule for sockets, without the strain, and now judges the waiting room too. Puts are rationed only once 30% of a second's searches were refused. A tenth for 300 ms had been enough, which one pause brings about.

Each row is on top of the last. Cells are from `Surge`, for 15 s unless said: what 12 nodes served, of which `OverloadTest` wants 1,121, and the share of the admitted that was partial behind relays, which must be under 0.5%.

| | served | partial | what it showed |
| --- | --- | --- | --- |
| Hold a place for the queue and 25 ms | 1,053 to 1,099 | 9 to 11% | The wait that askers see swings between 5 and 95 ms, and each dip frees every place. |
| For three times the queue, which fades linearly | 1,135 to 1,145 | 0.1 to 0.6% | A slower fade kept refusing after a burst. |
| The queue's peak of 30 to 60 ms instead | 1,152 | 0.14% | A slow copyset looks like a short queue at first, and caused refusals. |
| Only what is over 18 ms counts, eight times | 1,148 | 0.4% | |
| The rate counts endings, and not places that come free | 1,144 | 0.45% | All of that was the first 40 ms: a second 64 went in before relays had reported. |
| The queue itself counts once too | 1,162 | 0.25% | Huge queries caused refusals at 60% load, since a low rate made a narrow window. |
| 64 places at least, until searches are lost or refused. Kept. | 1,133 to 1,149 | 0.1 to 0.4% | |

A fixed aim left a third of all searches partial where the queue is in a node's loop, since every round and hedge stands in that again. So the aim falls while over 1% run out of time behind a queue.

After two replicas' pause, their survivor's queue was hedged to them, and it was then shunned for having caused hedges. A leaf that reports a queue is no longer blamed. That ended refusals 79 ms after the pause, and not 158, in one seed of four. Two others still took 190.

**The 220 ms from which the least window shrinks was picked among three values by one test.** [Bunches of huge queries](bugs/a-burst-of-huge-queries-makes-others-partial.md) missed in one seed of eight with the other two, in two with no such rule, and in none with it or with the old window. That may be luck.

## Tests that changed

Five cases of `AdmissionTest` stated the old window's numbers. An idle coordinator now takes some 700 of a burst in place of 320. A slow search holds others back only behind a queue. A search with a long timeout waits its turn, in two cases. And a queue that is seldom reported stays under 100 ms, where it was 80.

## Not mended

No rule of admission reaches [a flood's late refusals](bugs/a-flood-makes-a-coordinators-refusals-late.md), since a search must be read to be refused. Nor does any reach [the 429s after a long pause](bugs/fresh-writes-get-429-after-a-long-pause.md), which guard against a proxy's queue.

A cutoff at 225 ms in place of 200 took the misses of one mild overload from 17.6% to 16.1%. It would make an answer late whenever a collection of over 25 ms meets it, so it stays.

## A lone costly search

It got "the cluster is overloaded" on an idle cluster, since its own time at the leaves passed for their queue. Work that a leaf says it is computing no longer counts as waiting. `RoutingTest.aLoneCostlyQueryIsNoOverload` shows it.

## Details of the behaviour

A wait in the socket counts towards a search's time on Linux for x86-64. A 429 that comes before the search is parsed gives the cluster's `default_timeout_millis`. Queries with many clauses also get 429 once they fill their share of the heap.

Large and small bulks and puts, takedowns, deletes, searches and other reads each have their own room. A search gets 429 if it finds none. Others wait, and a read or a request with a `timeout` gets 429 at its deadline. A bulk counts as takedowns until its first delete, and as deletes until its first put. If it runs out of time, the writes that have not begun get 429, or 503 without a majority. A replica that a load has left behind takes no searches until it has caught up.
