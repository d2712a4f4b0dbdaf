# Silence by chance

The Java client counted a coordinator as silent when it owed an answer and had given none for half the hedge delay, which is 50 ms on a wide cluster.
On 300 machines the median search took 55 to 80 ms, and each client thread sent each of 12 coordinators 65 a second. With Poisson arrivals, 4% of the gaps between answers then pass 50 ms, mostly while only young calls are out.

Such gaps spent the whole 5% [budget for stranded reads](client-hedging.md). That added 5% to the cluster's load, and left nothing for a real pause.
Drivers that only searched had 20 to 266 answers of about 400 ms in 3 minutes. The one whose writes kept the coordinators audible had 1.

## The rule

Silence now also needs overdue answers. The four oldest unanswered calls must be past the median by 0.75 medians in all: one call at 1.75 times the median, or three at 1.25.
At a high rate several calls are due as a pause begins, so the gap still decides, as before. Below a median of 28 ms the gap implies the new condition.

## Options

`SimulatedReads` runs the real `Call` and `Router` on simulated time: 100,000 searches, one seed, and log-normal latency whose p99 is 1.8 times the median. A coordinator pauses for 400 ms in every 2 s.
Each cell gives the hedges with no pause at all, then the answers past 250 ms with pauses. Columns are coordinators × searches a second to each, and the median.

| overdue when | 12 × 65, 55 ms | 12 × 65, 70 ms | 12 × 65, 80 ms | 12 × 20, 70 ms | 12 × 500, 70 ms | 3 × 10, 70 ms |
| --- | --- | --- | --- | --- | --- | --- |
| always (before) | 2.8%, 0 | 4.9%, 37 | 5.0%, 171 | 5.0%, 107 | 0.05%, 1 | 5.0%, 859 |
| the oldest is at 1.5 medians, or at the hedge delay | 0.4%, 1 | 1.4%, 0 | 3.9%, 12 | 3.5%, 18 | 0.05%, 2 | 5.0%, 919 |
| the same with the fixes below, as in all further rows | 0.5%, 0 | 1.3%, 3 | 3.8%, 9 | 4.3%, 8 | 0.05%, 0 | 5.0%, 866 |
| the oldest is at 1.5 medians | 0.5%, 0 | 1.0%, 2 | 1.3%, 6 | 2.9%, 0 | 0.05%, 0 | 4.3%, 511 |
| 0.5 medians in all | 0.9%, 0 | 1.5%, 0 | 2.3%, 6 | 3.3%, 1 | 0.05%, 0 | 4.3%, 525 |
| **0.75 medians in all** | 0.4%, 0 | 0.6%, 0 | 1.0%, 7 | 1.1%, 2 | 0.05%, 0 | 1.3%, 16 |
| 1 median in all | 0.3%, 0 | 0.3%, 1 | 0.4%, 11 | 0.4%, 8 | 0.05%, 0 | 0.4%, 42 |

The first guess was to cap the age at the hedge delay, so that no pause would be noticed later than at 100 ms. But at a median of 80 ms a fifth of healthy calls are that old, so their age shows nothing.
With medians of 5 and 20 ms, every option gave the same counts as before, and no late answer.

## Other ways to be late

Each figure is that change's own gain, on top of the second row and the changes above it.

| how a stranded read was late | change | late answers |
| --- | --- | --- |
| Its coordinator paused when it was over 50 ms old, with fewer than four calls out. It found no silence at 100 ms, and looked next at 200. | A read past the hedge delay looks again at the moment of silence, however few calls show it. | 12 to 3 at 3 × 65, and 32 to 10 at 2 × 65 |
| Its hedge went to a coordinator that paused too, and it waited a whole hedge delay more. | It watches all of its attempts. | With two pauses at once, 19 to 8 at 12 × 65, and 12 to 4 at 12 × 500 |
| Its coordinator answered probes but no searches. Each such answer ended the silence for 50 ms, drew new calls, and passed for a quick read in the median. | An answer to a probe shows only that the coordinator is not stopped. | 31 to 9 at 2 × 65, and 12 to 1 at 12 × 20 |
| It found no budget or no responsive target, and asked again only after 100 ms. | Ask every 15 ms. **Dropped:** where the budget is short, that only changes who gets it. | 7 without and 6 with, at 12 × 65 and 80 ms |

## What is left

- A read that is already slow when its coordinator pauses is hedged 50 ms later, which may be too late. A real coordinator is told the time spent and answers in part by the deadline, which the simulation leaves out.
- Pauses can strand more than 5% of the reads. With two of three coordinators paused for a fifth of the time, 0.4% are late at 65 a second and 2.7% at 10 (2.1% and 3.2% before). They wait for a probe to go unanswered.
- A coordinator that holds one very long search, and falls silent, now gets no new calls from that client while another answers. That was already so for a long bulk.
- The simulation has no queues, and its latencies are independent. The rule has not yet run on separate machines.
