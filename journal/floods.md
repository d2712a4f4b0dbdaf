# Strict in a flood, lenient in a fault

**Two problems, which pull apart.** A flood left about 1% of the admitted searches partial. And on the real yardstick with starved hosts, 59% of all misses were refusals, in seconds whose median was 80 to 100 ms and in which the busiest nodes were 15% idle.

One rule served both cases, and was wrong for each. Searches that ran out of time lowered the window's aim to 55 ms, whatever had made them late. A search on the yardstick needs 70 ms with no queue at all, so a hundred partial answers made the window shrink with every round, and the aim took 4 s to come back. The falling rate of endings then passed for a flood, which took the slack away too. That is from reading the code beside the runs: the model shows only a milder form.

**The design.** `Demand` compares what is offered with the peak of what was served in the last 5 s. Only in a flood, or when a queue has stood for a second and the *usual* search is slow, do late searches lower the aim. [The manual](../docs/internals/admission.md#at-the-coordinator) has the table.

The figures of the next two sections are simulated, with the real askers. Rows follow one another, and the code beneath them changed a little meanwhile.

## Floods

Twelve nodes, eight seeds. Cells are partial answers in a run: of 3,500 admitted at three times goodput, and of 7,000 (6 s) or 11,500 (10 s) at 1.2 times.

| | 3 times | 1.2 times |
| --- | --- | --- |
| Before | 8 to 86 | 69 to 434 in 6 s; 84 to 585 in 10 s |
| Places at rest must be earned, a start needs the slowest search's time, and near misses lower the aim | 0 to 8 | 5 to 47 in 6 s |
| An aim of 80 ms in a flood, and near misses from 65% of the time | 0 to 3 | 2 to 43 |
| No `Patience` in front of the window, for the sake of pauses | 0 to 3 | 41 to 140 |
| Strict only above the rate that was lately served, with more slack | 0 | 357 to 593 in 10 s |
| The slack ends as the usual search nears its cutoff. Kept. | 0 | 54 to 146 |

## Faults

27 leaves of 8 cores at 30,000 a second, with two replicas of a copyset paused each second. Eight seeds, and 3.53% missed before.

| tried | missed |
| --- | --- |
| No search may expect to wait over 40% of its time. Kept only for surges. | 4.08% |
| No `Patience` in front of the window. Kept. | 3.15% |
| And a search may start with less time left | 6.18% |
| And a start always needs the slowest search's time | 4.01% |
| And the newest goes first | 4.73% |
| A queue is lasting after 500 ms; after 300 | 3.52%; 5.61% |
| A surge that makes a queue counts as lasting from then on | 3.86%, and 8.8% refused with none partial in one run near capacity |

With five leaves losing about two fifths of their time, three of them in one copyset, and busier coordinators:

| missed, and of that refused | 25,000 a second | 29,000, which that copyset cannot serve | 24,000, and a copyset silent for 300 ms |
| --- | --- | --- | --- |
| Before | 4.5%, 2.9% | 14.0%, 10.6% | 12.3%, 2.3% |
| The aim falls only in a flood, and the window reopens at the rate that was served | 4.1%, 1.0% | 13.1%, 7.1% | 11.9%, 1.2% |
| And 80 ms of slack, for queues of up to 80 to 140 ms | 4.0%, 0.7% | 14.2%, 6.0% | 11.6%, 0.7% |
| Almost no window | 3.6%, 0 | 15.1%, 2.9% | |

Behind a survivor that is far too slow for a second, the line then outlasted the pause by 150 ms and 1.1% were partial, both past the limits of `PeakTest`. So the line now shortens over 700 ms of crowding, and the slack ends at 70% of the time in place of 75%. That gave 26 ms and 0.26%.

The slack then went back to ending between queues of 60 and 110 ms. Behind two starved replicas whose third was paused, one seed of four had misses: 6.5% with 80 to 140, 7.7% with 70 to 125, and 4.8% with those. That is within the noise of one seed, and `PeakTest` allows 6%. The real runs below had 80 to 140.

**In the model most of the spared refusals become partial answers.** The gain is largest where machines have room: at 33,000 a second with one pause of two replicas, twelve seeds missed 2.4% in place of 3.8%.

## On real processes

`perf/scripts/overload --cores 2 --docs 100000 --rates 6000,8000,21000 --warm-up 45 --seconds 12 --driver --no-throttling`, on a machine of 32 cores that ran nothing else. `7e9c64fe` and the new build took three turns each. Both have [the lean margin](the-margin.md). Goodput was about 6,000, which only one run of the old build met: so short a warm-up may leave nodes compiling.

| offered | | before | after |
| --- | --- | --- | --- |
| 21,000 | Complete in time, a second | 4,116; 4,325; 5,968 | 4,844; 5,011; 7,069 |
| | Partial, of 252,000 | 744; 755; 908 | 255; 350; 390 |
| | Late | 2,753; 714; 383 | **757; 12; 17** |
| 8,000 | Complete in time, a second | 6,027; 6,457; 7,292 | 6,222; 6,866; 7,328 |
| | Partial, of 96,000 | 2,945; 1,797; 1,346 | 2,846; **4,866**; 1,648 |
| | Late | 35; 289; 6 | **195; 274; 328** |
| 6,000 | Good | 96.5; 96.9; 99.99% | 98.3; 97.1; 98.5% |
| | Late, of 72,000 | 14; 0; 0 | 4; **241**; 14 |

In the flood the new build served 81% of goodput or more, where the old served 69%. **The aim of no late answer is missed.** By the nodes' own clocks every late response of the new build was a 429. Just past capacity more were late than before. We guess that a longer line leaves more searches near their deadline when a node stalls, and did not trace it. The host waited more in the old build's runs, which favours the new one.

## Wrong guesses

- **The slack made the flood's partial answers.** It was already off in a flood.
- **A window that stays shut until a search has ended is a safe start.** It refused searches while all replicas were catching up. A place now lapses once any shard has replied.
- **Refusals that go on show overload.** They are also what a narrow window causes, so a rule that counts them keeps itself in force.

**Not built:** answering 429 in place of a partial answer in a flood. It would keep the promise's words, serve nobody more, and throw hits away.
