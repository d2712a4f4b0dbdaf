# Giving every miss a cause

**The problem.** At the peak the yardstick missed 0.28% of its queries, in bursts of a second or two, on machines that were a third idle. The causes were guessed from counters that were read once a second. `partials_total{lacking}` judged by the shape of what was missing, and behind simulated relays it blamed slow shards for 99% where nine in ten lacked a whole copyset: a relay passes on part of a cell, and so made every gap look like a straggler.

**What was built.** A partial answer carries a `shortfall`: the round to blame, and the state of each replica of one missing copyset. The driver adds what only it knows (its own stalls, no connection, the answer's lateness), takes a refusal's rule from its reason, and counts the causes for each second.

## The options

| option | verdict |
| --- | --- |
| More counters, read by the driver each second | A paused node reports late, counters cannot be matched to one miss, and they cannot tell a miss from a hedge that lost. |
| The slow log | It keeps one line a second. |
| **The cause in the answer itself** | Chosen. Each miss has exactly one cause, any number of drivers add up, and a complete answer carries nothing. |
| A relay explains when it gives up | Too late: its cutoff is the coordinator's, plus the trip. |
| A relay sends notes on a channel of its own | It adds messages just when the cluster is short of time. |
| **A relay looks at a job that has used seven ninths of its time, and its replies carry the last few findings** | Chosen. The finding may be of another job that lacks the same shards, which is nearly always the same trouble. |
| `why` inside `coverage` | Programs that compare that object whole would break, as one of the tests did. It is a field of its own. |

## The check

Nine processes on four cores, 24 shards in three copysets, three relays, 100 queries a second. The machine was starved and the nodes cold, so coordinators really stalled between the faults too.

| fault | misses in its seconds | commonest labels |
| --- | --- | --- |
| A copyset paused for 1 s | 105 | `coordinator late: stalled` (48), `3 silent` (36) |
| Two replicas paused, and the third has 30% slow shards | 50 | `coordinator late` (27), `2 silent` with `1 unasked`, `1 slow` or `1 queued` (11) |
| One replica lags, and the two others are paused | 96 | `1 behind, 2 silent` (65) |
| Two controllers paused, which also hold a copyset | 196 | `2 silent` with `1 declined` or `1 queued`, `without the controllers` (165) |
| Every coordinator paused for 0.5 s | 38 | `coordinator late` (35) |
| The driver paused for 0.5 s | 29 | `driver stalled` (29) |
| The relays, which are the controllers and a copyset, cut off from the coordinators | 77 | `3 silent, without the controllers` (61) |

All 737 misses of the run had a label. It showed three faults of the labels, which were then mended, and are pinned or described in `ShortfallTest` and the manual:

- A stalled coordinator took the blame where no replica could have answered anyway. Now that comes first.
- A survey that outwaited a pause left the ranking no time, and the label said only `waited for statistics`. Now a round notes what holds it up at half time.
- A survivor whose next message was held back read as `unasked`. It is now `resting`.

The first run of the real yardstick labelled all of its 253,415 misses, and showed a fourth fault. It gave 16% to `coordinator stalled`, but those loops were [only behind](cost-of-a-coordinators-loop.md), and the label hid the trouble at the leaves. A stall must now be one gap of 50 ms. Smaller ones add `1 busy coordinator` to the leaves' states.

**What the labels cannot tell.** A search that is refused before it is parsed has one reason, whether it waited in its socket or the window was full: the series has `search_refusals` by `cause` for that. A leaf's decline does not say whether it lacked a proof or room. One copyset is described where several are missing. A late answer that was a refusal has no `took`, so a paused coordinator and a slow network look alike. A late write has no finer cause than that.

**The cost.** A complete answer costs one field set in each gather and one timer for each survey. A round that is still running at half time is examined once. Where many are late they share one finding for a millisecond, so that an overloaded loop does not walk every copyset for each query. A relay's replies carry up to eight findings for 60 ms after a late job.

The report also names the nodes that did not take an injected fault. The old note of that was written into a second past the step's end, and so never reached a report.
