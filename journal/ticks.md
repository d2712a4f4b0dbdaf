# The query path on ticks

At b975c48 `scatter` had 4,400 lines and about 28 mechanisms, each added against one symptom
([hedging.md](hedging.md), [wide-clusters.md](wide-clusters.md)). One steadily slow node of three still made up to 78% of
answers partial, and a late leaf could empty a page. A stand-in with no index had held the peak on 264 machines with
one rule: at each tick, one message to each copyset. We rebuilt on that rule (`cc0f86f`), and kept the old tests of behaviour with their limits.
[real-machines.md](real-machines.md) has what it then did on 27 and 300 machines.

## What the rule alone did

The simulated clusters of `DeadlineUnderFaultsTest`, seed 1, each at 60% of its own goodput. *Flat* is 12 nodes at 20 µs a shard.
*Dear* and *cheap* are 48 nodes behind relays, at 160 and 50 µs. The steps between were not committed.

| design | goodput: flat, dear, cheap | slow shards, p99 ms | hedges, flat, slow shards | lag, dear |
| --- | --- | --- | --- | --- |
| b975c48 | 1,162, 516, 1,320 | 72, 88, 97 | 2.2% | 100% |
| The rule, with replicas in strict turn | 1,125, 141, 1,110 | 158, 169, 150 | 6.7% | 99.6% |
| A full message goes to a second replica, a dear query is cut up, and only attempts of one or two shards are hedged early | 1,125, 469, 1,620 | 79, 127, 108 | 1.2% | 98.0% |
| Four relays for each coordinator, and no pilot under 20 leaves | -, 506, 1,680 | -, 112, 92 | | 98.8% |
| A relay's partial answer is not hedged, and declines back off | 1,106, 488, 1,680 | 84, 123, 97 | 1.2% | 99.7% |
| Dear pieces are not joined again at a node. Kept. | 1,181, 478, 1,590 | 82, 96, 86 | 1.2% | 100% |

With no fault the kept design hedges 0.03% of shard searches, where the old one hedged 1%. On 15 nodes with small shards it sends 2.2 messages
a query and 2.5 under slow shards, against 2.6 and 3.2. It is 7% behind on the dear cluster.

## What had to come back, and why

The stand-in had leaves of 30 µs, and ran at 25,000 queries a second. These did not show there. The first was added after the
runs above, and the others from the start, for cases that `RoutingTest` holds.

| mechanism | why |
| --- | --- |
| Leaves report their cost for a shard | With jobs of 10 ms on average the dearest query takes 150 ms of one thread, so goodput was a quarter of the limit. We first meant to infer the cost from reply times, but in overload every job looks dear, and cutting jobs up would then add load. |
| An attempt is compared with its own query's others | A query that is slow everywhere must not be hedged. The stand-in repeats everything at 38 ms. |
| A node that sat on work is avoided for 0.5 s | Once a hedge wins, the slow node owes nothing and looks idle. At a low rate it then gets every third query, and the budget of a tenth runs out. |
| Probes name the awaited calls | Otherwise a lost message looks like a costly query. The same list cancels every other call, so cancels need no message of their own. |

## What went

- **Short lists.** A floor that is a score and an id does their job, and one check at the coordinator covers the pilot's, a repeat's, a hedge's and a
  leaf's own floor. Between 2 and 19 leaves a new query now has neither, and each leaf sends a full list.
- **Weights, warmth and five ways to delay a message.** A cold or busy node is late, and is skipped.
- **Slices that follow shared nodes.** A cell is a run of copysets and any relay can ask any node, so no move can fuse two cells.
- **A grace after the asker's own pause.** Peers are judged on a clock that stands still while the asker is held up.

## A late shard and the second round

The old query gave the ranking 75% of its time and the text round the rest. If text was late it ranked again, with no time left, and returned nothing.
Cutting the rounds shorter would have made costly queries partial. Keeping every part apart, to drop only the late one, loses a whole copyset
for one shard. So nothing is cut short: at half time a *backup* round starts over the shards that are not late, and the answer with most hits, and then most shards, wins.
We first went by shards alone, and a review found the case in which that chose an empty page.
It costs a second ranking only for queries that are already slow.

## Admission

We kept Little's law ([shedding.md](shedding.md)), and changed what tightens it. It was the time to cover 80% of a round's shards, which
holds every tick and relay on the way, so a wide idle cluster looked full. It is now the wait at the best replica of the worst copyset.

| signal | three times goodput on the cheap cluster: good, partial |
| --- | --- |
| The age of the oldest unanswered call | 26.9%, 23% |
| Or of the last answered one, if that is longer; target 45 ms | 32.3%, 0.8% |
| The same, target 25 ms. Kept. | 36.1%, 0.5% |

The first row failed because an asker with little traffic often has nothing outstanding at some replica, and read that as no queue. Other
changes went with the later rows. The dear cluster still gives 1.1% partial.

In overload on real nodes of two cores, 3 to 5% of queries were still partial with a median of 70 ms: the mean does not show a
heavy tail. So the share now also falls while queries are being refused and others run out of time. In simulation that moved the partial
share by under 0.1 points and the median by about 12 ms. It has not been measured on real nodes.

## Hedges pass the queue

Under slow shards a query has a chain of two or three hedges after its survey, and again after its ranking, and each stood in a leaf's queue.
They now go ahead of new rankings. The first version failed the slow-shards test (p99 106 ms): a hedge's result no longer showed that
earlier hedges had been passed over, so those waited 38 ms. Each of the two queues now has its own order. The simulated leaf still has one queue,
so it shows no gain, and we have not timed the change alone.

In one run on a busy machine, searching under slow shards cost about 1.9 times the processor time of a clean search. A leaf makes one pass over nearly all its shards, one
over the slow ones and one for another leaf's hedge, and a pass over 5 of 500 shards costs a fifth of a full one. The query path itself is a small part.

## Wrong guesses

- **The rule would make the module much smaller.** It went from 4,400 lines to 4,200. The mechanisms are fewer, but backups, the floor of a repeat and two queues are new.
- **A reply that overtakes an attempt shows that it is stuck.** On two cores it only shows that a small job passed a large one. That was the 6.7%.
- **Any relay will do.** With 48 relays each saw too little to learn which leaves lagged.
- **Preferring a node that gets a message anyway is free.** It put the three pieces of a dear query back on one thread.

## Not built

[The table of common words](common-words.md) came later. The pilot does not run beside the read of the marks,
since a tick waits for that read anyway.

## Memory that speed uncovered

`HeavyRequestsTest` sends 256 searches of 8 MB of facets each to heaps of 512 MB. It killed nodes twice once the new index made such results quickly.
First the coordinator died: a call kept every finished gather, and so its result, until its last had ended. We fixed that, saw the test and twelve more rounds pass,
and took it for done, though the leaves were collecting their whole heap 300 times. In the next full build two leaves died. Their search threads made results
faster than one loop could send them, and nothing counted a result between the searcher and the link. Such results now share a sixteenth of the heap, or are
declined, and facets are counted as each is built. The most that a node held after a full collection fell from 487 MB to 229, over four runs.
