# Admit by a queue that stands, with one aim under any strain

[one-rule-for-overload.md](one-rule-for-overload.md) has since replaced these rules.

On a host that stole 15 to 30% of the time, a third of searches or fewer were served, with a median under 30 ms and idle cores. And [the window](admission-window.md) was slow to recover from a burst.
Both came from rules that grew stricter with the strain, so that refusals caused refusals.

## The window

A strained coordinator aimed at a quarter of a query's time, and the others at half. They kept the queue, so it gave up its whole window: 16 places beside their 250, in `PeakTest`'s burst on a survivor.
Each row is on top of the last, with one seed or the range of four.

| | good | partial | misses end after |
| --- | --- | --- | --- |
| A wait counts only as far as it has stood at one copyset | 91.2% | 0.06% | 171 ms |
| One aim, 85 ms, for the time in the window alone | 91.6% | 0.02% | 53 |
| 95 ms, since 85 refused searches beside huge ones | 81 to 92% | 0.7 to 4.7% | 63 to 245 |
| A leaf's report of its queue is compared with the wait of that moment. Its queue had kept seeming to be none. | 83 to 92% | 0.1% | 33 to 161 |
| A wait fades at half of the clock, and not a third | 83 to 92% | 0.1% | 43 to 59 |

Real nodes then showed two things that the models had not.

- **Times vary more.** On three cores a tenth of the admitted searches were partial in overload, against 2 to 5% before. So the aim falls once a queue lasts and searches come near their cutoff.
  A stricter first form of that rule took 7% to 2 to 4%, for *pages*. The kept form was run only in simulation.
- **A wide cluster needs 65 to 85 ms with no queue.** At 25,000 a second on 300 machines, a burst of writes of 200 ms caused refusals for up to a second. So the aim is now 55 ms above the time without a queue, and a narrow window doubles.
  Doubling ended refusals within 200 ms in eight seeds of eight, against six. Neither was run on those machines.

With harsh bursts of writes, the noisy model had 94.7% and 94.4% good in two runs. A window that kept growing through the first 700 ms of a queue had 95.9% in both, and few refusals.
But in true overload it left 1 to 15% of admitted searches partial, so it was removed. Its commit is "Try a window that keeps growing through a brief queue". A window that only stood still gained nothing.

## The sockets

All socket threads shared one allowance. On such a host some thread is mostly reading what a stall has left, which passed for a standing queue.
In a model of threads at half load and full strain, with a quarter of their time stolen, these shares were refused. Over a tenth keeps the strain up.

| | 1 thread | 3 | 8 |
| --- | --- | --- | --- |
| Before | 3.5% | 6.9% | 13.1% |
| An allowance for each thread | 3.5% | 3.2% | 2.6% |
| One that rises fast once no queue has been seen for 5 ms | 0 | 0 | 1.5% |
| Both. Kept. | 0 | 0 | 0 |

We did not have such a host again, so that this was its cause is an inference.

## Real processes

Three nodes of one core, 40,000 documents and *pages*, on a machine that other work kept full, with the first form of the falling aim. Once warm they met 99.3% at 1,650 a second, and served 2,465 of 5,500 with none late.
The step at ten times was spoilt by other load. While still compiling, when they could serve about 500, they served 370 of 1,800 and 444 of 6,000, with no core idle.

**A rolling restart at half of goodput is missed: 63% were good,** with a node restarted every 45 s. A node of one core compiles for minutes, so all three were soon cold. While only one was, about 2% missed.
`UnsteadyNodesTest` passes because its nodes are warm in 3 s, and its coordinators never cold.
