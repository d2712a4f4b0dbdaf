# What a leaf's job costs, and why it stays so

**Problem.** On [the yardstick](runs/where-the-time-goes.md) the misses come while a lone survivor runs its copyset's job, slow pieces and hedges for every search. In the model, jobs a fifth cheaper took those misses from 0.55 and 6.6% to 0.07 and 2.1%. We wanted a job of one shard or one copyset to be much cheaper.

**That aim is missed.** A hedge takes 0.99 of what it did, and a whole node's jobs the same as before. One change should make fewer paragraphs late.

## A truer replay

[The former replay](limits-of-the-ranker.md) had too few young documents. `LiveBenchmark`, with the yardstick's writes and 27,000 jobs a second counted, keeps three large segments, one of 50,000 to 96,000, half of the time one of 8,000, and a buffer of 4,000 on average. The gauge of segments, which showed 10 to 22 on the real nodes, counts files of tombstones too.

```sh
perf/scripts/ranking --dir D --docs 2247476 --shards 111 --copysets 3 --segments 2169476,70000,4000 \
  --buffered 4000 --modes cluster --queries 12000 --save SEARCHES
```

Variants took turns in one process on a busy Zen 4, mostly with AVX2 alone. Two copies of one build differ by 1%.

| | a hedge | a job of one copyset | all jobs |
| --- | --- | --- | --- |
| µs | 30 | 141 | 135 |
| Without the buffer | 0.86 | 0.88 | 0.90 |
| With only the large segments | 0.63 | 0.76 | 0.80 |

A hedge that is no paragraph finds 4.4 words in each segment, makes 1.8 passes, reads 36 candidates and makes 2.3 look-ups of a batch. In the real nodes' profile, compiling is 2.5% of the search time, ranges and zones 2.4, loading words ahead 5.2, binding 8.5 and starting passes 5.3. All that lies outside the ranker is a tenth, of which fetching titles is 2.2 points. Of the jobs of whole copysets, the dearest eighth take 64% of the time.

## What was kept

| change | by itself |
| --- | --- |
| A prefix is expanded in up to 32,768 documents only once a pass has a candidate there. A shard of 20,000 had been just over the limit. | 0.88 for hedges with a prefix |
| A window of up to 32,768 documents loads its lists' starts ahead. | 0.94 for hedges of paragraphs |
| A search of 32 terms or more has a first turn of 128 times the mean, and not 64. | Not timed. See below. |

On the yardstick 1.4% of the paragraphs were partial. Each node moved about 1,500 jobs in 220 s to the costly backlog, which gets one turn in 40 ms while others wait. That is one job in 1,500, and in the replay one in 7,000 takes twice as long as those. Short queries keep their turn, since a cheap kind with a few huge members wastes a whole one on each.

## Setting dear jobs aside

The dearest 1% of the jobs are a quarter of the time. So while a queue stands, a survivor might run them last, and serve a quarter more. The model's costs were given the replay's tail for this. Each second two replicas of a copyset were paused for 300 ms, at 25,000 a second, in two seeds of 5 s.

| set aside after so many means | while the queue is over | missed | of which refused |
| --- | --- | --- | --- |
| Never | | 0.55%; 6.6% | 0.48%; 4.8% |
| 6 | 10 ms | 0.82%; 6.0% | 0.54%; 4.3% |
| 6 | 5 ms | 0.95%; 5.3% | 0.69%; 4.0% |
| 3 | 10 ms | 1.1%; 5.0% | 0.59%; 3.7% |
| 3, hedges too, the newest first | 5 ms | 1.4%; 4.7% | 0.51%; 3.5% |
| 1.5, likewise | 10 ms | 2.5%; 5.1% | 0.52%; 3.0% |

It helps a survivor that is far behind, and harms a cluster that would have coped. There, what is set aside comes back partial, and no fewer are refused. The yardstick is the second case, so it was not built.

## What gained nothing

The model above and the first row are in the commit "Try setting dear jobs aside in the model, and seeking short lists with no branch".

| tried | time |
| --- | --- |
| Bisecting lists of up to 32 postings with no branch, and seeking without a list's last posting | 1.00; 1.01 |
| Not loading a pass's lists ahead | 1.01 |
| That, and no zones for one shard | 0.99 for hedges |
| Raw addresses with no checks | 0.98, which does not pay for losing them |
| One prefetcher for all searches | 1.00 for hedges |
| 5 KB more garbage in each hedge, to learn what less could gain | 1.03 |
| The serial collector, with young generations of 1 GB and 8 MB | 0.98 and 0.97 for hedges, in separate processes |

## Not built

- **Pieces that share their plan and their words,** for an estimated 3%. Hardly anything but an injected fault cuts a job so.
- **Putting a slow piece off until it is cancelled.** A shard that is really slow would have done that work.
- **Buffers of 4,096 under heavy searching.** By the figures above that saves 3% of the searches, and costs as much in merges.

## Against `622e13dd`

The builds ranked the same segments by turns, with equal hits, at `313021f8`. Merges are not counted.

| CPU | measured | aim |
| --- | --- | --- |
| A yardstick node's jobs; its hedges | 0.87; 0.92 | |
| 500,000 documents with no floor | **1.02** | 0.7 |
| 102,000 real passages | **1.01** | 0.8 |
| A hedge of 5 shards in 500 | **1.00** | 0.6 |
| `perf/scripts/leaf` with 50,000 documents, at `6f4c7fef` | 0.91 | 1; goal 0.6 |

The leaf ran three times for each build, by turns, at 8,000 a second. The medians of the last four steps were 54.3, 52.4 and 50.6 µs for `622e13dd`, and 47.9, 46.8 and 52.4. So the ranges overlap.

Its median latency was 3 ms with the old build, and 8, 9 and 17 with the new. That wait is at the benchmark's askers: the new leaf under the old askers took 2.8 ms, and 50.5 µs. They hand in their queries once a tick, and probably now just miss it. We did not trace that.

## Wrong guesses

- **That a hedge is mostly set-up that could be trimmed.** No trial that only saved instructions or branches gained over 2%.
- **That the buffer's loose bounds spoil the plan for the large segments.** Those read the same candidates without it.
- **That real nodes keep far more small segments than their policy wants.** We had counted the tombstones' files.
