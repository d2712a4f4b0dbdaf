# Choose each tick's leaves by price

**The problem.** On [the yardstick](runs/yardstick.md), two killed replicas left their survivor 94% busy and the others 65%, and 16% of the searches were refused. Pauses caused bursts of refusals that lasted a second or two. And 2,547 writes were refused with a rack stopped.

Every figure here is simulated, with the real askers. `Yardstick` has 27 leaves of 8 cores that differ twofold, with stolen time and bursts of upkeep, behind 10 coordinators with a beat of 15 ms. It showed the same picture: 9% missed with the survivor 98% busy and the mean at 64%.

## Why the survivor kept its work

[Sharing a job](fewer-jobs.md) was worth 23 ms. The survivor is in every search, so it always had a job to share, and shed its other copysets only once work waited 38 ms there. The window begins to refuse at 28.

## The cover

At each tick `Cover` gives each leaf a price, and drops leaves from the dearest down for as long as every copyset keeps one. It tries 16 orders with some noise, and keeps the cheapest. A price is the leaf's lateness, this asker's backlog there, and a *toll* that integrates how much longer work waits there than elsewhere.

Four seeds of 8 s with slow shards and pauses, each at a rate just past what its machines can serve, before pilots kept their hits. Each simulated search stands for four. **Misses differ by about 0.3 points by chance.**

| | missed | first jobs | leaves busy |
| --- | --- | --- | --- |
| Before | 2.95% | 15.1 | 90% |
| The cover, tolls and the window below. A spared leaf must be 23 ms better. | 1.18% | 13.9 | 88% |
| 45 ms better | 1.41% | 12.3 | 85% |
| 80 ms | 2.57% | 11.8 | 84% |
| 80 ms, and the asker's backlog counts twice | 1.64% | 12.0 | 84% |
| 60 ms, and twice. Kept. | 1.25% | 12.0 | 84% |
| And leaves report their backlog in each reply | 0.86% | 12.0 | 84% |

The last needs a new field and an exact count at the leaf, and gains little more than the noise, so it was left out. It is in the commit "Try a cover by prices, with a backlog that leaves report".

At other fixed rates, 16 tries saved 1.5 jobs against one. The cover without tolls missed 2.8% where it missed 1.7% with them, and the old router 2.5%.

**Wrong guess: that each asker should even out the processor time that it gives each leaf.** That needs no queue to form first, and cannot herd. But with that in place of its backlog it missed 5.6% where the old router missed 2.5%. The backlog is the only fresh sign of a stall or of the other askers' work.

## The window after a pause

The aim fell with each search that ran out of time, and then rose by a hundredth of the clock for as long as any wait was over 18 ms. At this load one always is. So a pause of 700 ms was followed by 800 ms of refusals, with 10 ms of work at the leaves. The aim now rises ten times as fast once nothing has run out for 50 ms, unless 30% are being refused.

**Wrong guess: that a longer aim would ride out a pause.** With 115 ms in place of 100, misses went from 1.18% to 1.67%. With 130 they went from 1.9% to 4.5%. A search is done only when the slowest of 12 jobs and then up to three rounds of hedges are, so its p99 is twice its mean, and the deadline has no slack at a mean of 100.

Nearly all partial answers of `OverloadTest` behind relays came from the flood's first 50 ms, when places came free before any relay had told of its queue. A place is now held for twice a short queue, which took them from 128 to 37 in a run. Holding it until a later search has ended did better still, but refused searches behind a slow copyset.

## Fewer hedges

A query's hedges already carry the best floor, and share jobs where one tick's cover holds several of their copysets. At a later rate and with pilots, where the kept design missed 1.3 to 1.5%:

| | missed | hedges and pilots a search | shard searches |
| --- | --- | --- | --- |
| As kept | 1.54% | 8.8 | 102.8% |
| Hold a search's hedges until all its first jobs have answered | 1.37%, and 5 ms on the median | 8.2 | 103.2% |
| Hedge no queued job before five times its search's pace | 1.22% | 8.6 | 102.5% |
| Nor before 65 ms | 0.81% | 8.4 | 101.9% |

None was kept. The first saves about 1% of the search time. On real machines hedges of queued jobs were only 0.24% of the shard searches, so the others have little to gain there.

## What is left

On the yardstick the row with pauses then had 99.79%, and its misses came in eight bursts. Its timetable shows two or more data nodes paused at once in six of them, and in three of those they shared a copyset. Several coordinators were paused together in two.

With slow shards a survivor runs its copyset's job, slow pieces and hedges for every search. In the model that is 250 µs, so an average machine can carry about 27,000 a second, and the slowest 19,000. No routing changes that. Without slow shards the limits are 37,000 and 26,000.

The commit "Try making a copyset's last leaf dear at once" relieves a survivor before any queue forms. With two replicas paused for 300 ms each second, it missed 4.2 and 2.3% where the tolls alone missed 4.4 and 2.4%, so it was taken out. Smaller copysets would help more.

By calculation all the model's cores could serve about 37,000 a second with today's jobs, and 41,000 with the fewest possible. It misses 1.4% at 32,000. `bin/test 'PeakStudy#yardstick' -Dfaults=PAUSES -Drate=32000` runs it.

## The refused writes

They were no fault of replication. The stopped rack had two of the ten coordinators, and [a coordinator that wakes](bugs/fresh-writes-get-429-after-a-long-pause.md) refuses writes for 2 s, since a proxy may have held them. That makes 2,400 by arithmetic. The Java client knows that it is still waiting, and now takes such a write to another coordinator.

With two killed, only about 8,900 writes lacked a majority. We put the others down to the rationing of puts while searches were refused.
