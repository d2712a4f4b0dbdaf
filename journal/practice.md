# Practice

A new process [served almost nothing for half a minute](warming-up.md). The aim: after a load and 90 idle seconds, 99.9% of the first 20 s are good at 70% of warm goodput, from a warm driver. **It is not met: the best run had 99.4%.** The cliff has gone from some 20 to 35 s to one or two.

## What the first minute is spent on

`-Xlog:jit+compilation` on one of three nodes, in the first 60 s of searches after a load: the quick compiler took up 6,700 methods, the optimizing one 1,760 with a backlog left, and 310 compiled methods were thrown away. They are everywhere: the ranker, HTTP, the parsers, `scatter`, Ratis, the log and the store. Most of what was thrown away had been compiled for the load. The warm-up at a start reaches no socket, mark, real segment or write.

A warm cluster that had been idle for 130 s, and so had no table of words, missed none of 31,882 searches. So the cliff is the compiler's.

## Options

| option | outcome |
| --- | --- |
| Flagged searches of the real cluster | Not built. Every meter, cache, log and window would need the flag, a new node would load the serving ones, and no write could be rehearsed. |
| A longer warm-up over stand-ins | [It reaches other methods.](compiling.md#ready) |
| **Whole nodes inside the process, with the real classes** | Chosen. Compiled code belongs to a class, and meters, caches and files to an instance, so nothing needs a flag. `Node` can now be closed. |
| The user's documents in that cluster | Not built. Erasure would have to reach them, and they would pass a second port. `StoredSearches` ranks them in place instead. |
| Running it at the lowest priority | Not built. A starved thread holds up collections and shared locks, and an unprivileged process cannot raise a thread that has inherited the priority. It pauses instead. |

The practice cluster has 3, 6 or 9 nodes, and TLS, relays and pilots, as the real one does. Its scenes have slow shards, a cut, a flood and lulls in the writes.

## Results

`perf/scripts/first-searches`, with six nodes and a million documents on 32 cores. The warm cluster met 21,000 a second, so 70% is 14,700. Each row is **one run**. In those marked *, the machine waited for its host 12% of the time.

| | offered | good | missed in the first seconds |
| --- | --- | --- | --- |
| Before: at once after a load, from a cold driver, for 40 s | 14,700 | 43% | Over nine tenths for 13 s, and some for 34 s |
| Before: 20 s after a load, for 20 s | 14,700 | 57.4% | 14,502; 14,563; 14,128, and some for 18 s |
| First form: 90 s after a load | 14,700 | 99.39% | 1,801; 0; 0 |
| First form: 90 s after a restart of all, with slow shards and pauses | 9,100 | 99.65% | 638; 0; 0 |
| First form: at once after a load | 14,700 | 47% | Over nine tenths for 6 s, and some for 20 s |
| Second form*: 90 s after a load | 14,700 | 97.3% | 6,074; 1,683; 96 |
| Second form*: the same with TLS and three coordinators | 12,000 | 95.3% | 8,414; 2,922; 0 |
| A warm cluster, as the driver begins a new step (two runs, one*) | 14,700 | | 571; 0 and 217; 0 |

The first form had three nodes and ran beside the load. The second has six here, and had not ended when the clients came. A practice took 290 to 360 s of processor time a node there, with the merges, and 90 to 100 s on three nodes with 150,000 documents. Its limit was then cut from 100,000 requests to 70,000, so that it ends sooner. That is not measured on 32 cores. In runs on four, the requests after 70,000 brought under a tenth of the compiling.

After a practice, the first 20 s of searches brought 220 to 260 optimizing compilations and 70 to 110 traps.

## What failed

- **Practising beside a load, on idle cores.** A load of a million took 34 and 32 s in place of 21 and 20, and clients that came at once gained little. It now runs only beside work of under a core, and the load took 24 and 21 s.
- **Running flat out on a crowded machine.** With three nodes on four cores, the compiler got a fifth of the time, and the practice was far from done after 130 s. It now slows down while it starves the compilers. That gain is not measured by itself.
- **Closing only once.** The end of the cluster takes new branches in the loops, and threw their code away. The first session now ends early.
- **Only ordinary searches.** A count, or a scrape of the metrics, threw away the HTTP path.

## A node that starts amid searches

On 27 data machines at 25,000 a second, a restarted rack cost 8% of the searches for a minute, and 0.01% while it was dead. Such a node is never idle. It now says what a node with leave says, so askers prefer its fellows, and it practises beside the trickle and the writes (`StandingBack`).

**Its gain is not shown.** On four cores the node's searches fell to a quarter, and it practised. On the starved 32 cores, with all nodes on that machine and near its capacity, a restart cost 64,000 searches over 27 s, and the run of the earlier build was not warm enough to compare. It needs a machine for each node.

## What is left

[The last runs](runs/one-machine-after-the-limits.md#the-first-searches-at-40b4d023) had 97.9 to 98.8% good, against an aim of 99.9%.

- The first second. The driver opens its connections then, every query surveys, the window starts small, and some 40 traps are sprung. A warm cluster misses 200 to 600 there, of the 294 that the aim allows.
- Clients that come at once after a fast load. The compilers need about 50 s a node, which either the load or the searches must pay.
- A coordinator that starts amid clients gets their searches at once.
- The last two show only as a rate, so [their tests](bugs/searches-meet-code-that-is-not-yet-compiled.md) show their cause.
- A node with [too little room](bugs/a-practice-takes-more-memory-than-a-small-container-has.md) does not practise.
- Three nodes that share four cores need several minutes. A node that is only a controller does not practise.
