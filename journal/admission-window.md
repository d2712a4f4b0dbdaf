# Admit by a window, with a place to wait

[one-rule-for-overload.md](one-rule-for-overload.md) has since replaced these rules.

At `85e9080` three times goodput left 3 to 5% of queries partial and answers at 565 ms, and ten times served almost nothing. Short stalls gave 429s.
Two places decided: a predicted wait at the coordinator ([shedding.md](shedding.md)) and six rules at the HTTP door ([late-refusals.md](late-refusals.md)).

## Designs

Simulated (`Surge`, seed 1): 60% of goodput, and then 3 or 10 times it for 10 s. Each cell is the share of the *admitted* queries that were partial. All served 84% of goodput or more.
*Flat* is 12 nodes. *Cheap* and *dear* are 48 behind relays.

| design | flat, 3 and 10 times | cheap | dear |
| --- | --- | --- | --- |
| Little's law, with a share that falls (`85e9080`) | 4.4%, 23% | 3.7%, 11% | 4.7%, 31% |
| A window that each answer moves, refusing all beyond it (`0a8bf48`) | 9.5%, 8.4% | 9.3%, 7.4% | 40%, 29% |
| A narrower window, and a waiting room (`ce1c376`, tuned until `15773d6`). Kept. | 0.06%, 0 | 0.08%, 0 | 2.1%, 1.3% |

The first two must let in any burst that might be harmless, since the only other choice is a refusal. At the start of an overload that is more than the cluster can finish.
A query in the waiting room has cost the cluster nothing and can still be refused, so the window can start small and find the capacity as TCP does. A stall fills the room and refuses nothing.

## On real nodes the queue was somewhere else

With every role on one or two cores, the window refused almost nothing. The thread that reads HTTP got only its fair share of the processors, and searches queued in the sockets.

| rule for a search that has waited there | what happened |
| --- | --- |
| Refuse if the wait has grown after 60 ms, and from 25 ms in overload | Needless refusals at 1,500 a second. In overload the mode flickered, and searches read after 190 ms went on to be partial: 0.8% of those offered. |
| Lower the search threads' priority, so that the queue forms behind the window | Tried once. Writes took up to 1.1 s, and more queries were partial. |
| One allowance that falls while the queue stands and rises when it does not. Kept. | 1 or 2 partial in 30 s. |

## The client

Refusing cannot be made to cost a few microseconds: four system calls are two thirds of its 15. At ten times goodput, reading and refusing takes over a third of a small node.
So our client sends two searches for each that is served. We built that on tokens that successes earn, and not on a remembered share of refusals, because it then stops within a round trip of the overload's end.

Late answers were left, of 250 to 300 ms, where a collection's remark of 50 to 90 ms met a query at its cutoff. No server can answer while it is stopped, so the client now gives such a search a 429 itself.
That serves nobody more, and only keeps the deadline. ZGC also cut the slowest answers, to 150 to 270 ms in one run, but costs 7 to 9% more processor time. [The figures](runs/overload.md#measured) are with G1, for both kinds of client.

## Relays that are the bottleneck

With 30 µs for each item of a message (`-DitemNanos=30000`), simulated relays jam first. Their repeats then add to the jam, and they report their queue only when they answer.

| signal | partial, at 3 and 10 times |
| --- | --- |
| The queue as last reported | 26%, 30% |
| Or, under strain, a delay beyond the usual one, and a window that then widens slowly (`a6e71e2`) | 4.9%, 0.7% |
| Or, under strain, the longest queue of the last 250 ms. Kept. | 14%, 5.6% |

The second was better here, but it cannot tell a hidden queue from a cluster that has become slow. One whose queries took 190 ms with no queue went on refusing 89% of them.
The kept rule serves all of goodput and more, and misses the bound on partial answers. A probe's round trip to the best relay of a cell would be the true signal. It is not built.

## Costly searches on a cold node

One stall made four searches of a kind late together, which let only one at a time in for 5 s. Now three must be late one after the other, and any answer of that kind, cheap or not, ends the streak.

## Wrong guesses

- **Ten times would need cheaper refusals.** It needed fewer of them, and fewer puts.
- **The first late answers were the nodes'.** With two cores for the driver, some were the driver's.

## Opening the window after a rest

`7a966ae` let the window grow by whole steps until it first narrowed, and was not timed. An answer is slow only after the queue behind it has formed, so that overshot.
Simulated, each cell is the share of the admitted queries that were partial in the first 3 s of three times goodput, as the mean of three seeds. All served 96% of goodput or more.

| whole steps | 12 nodes, from idle | from 60% of goodput | 48 nodes, from idle | from 60% |
| --- | --- | --- | --- | --- |
| Never. Slow queries with a short queue are refused for over a second. | 0.57% | 0.24% | 0.87% | 0.74% |
| Until it narrows (`7a966ae`) | 1.29% | 1.71% | 2.03% | 1.70% |
| Until a queue of 25 ms stands. Kept. | 0.30% | 0.72% | 1.38% | 1.23% |

At ten times goodput the three were within half a point. With stalls of 100 ms at 85% of goodput, `7a966ae` refused 0.7% and 0.9%, and the other two none and 0.4%.
