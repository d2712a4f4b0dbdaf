# Hedging in the client

A stopped coordinator answers nothing, so the client must go elsewhere. It must not feed an overload while doing so.

**First version** (`44ab713`). Slow reads were hedged after 20 ms or more within a 5% budget. Leaving a *silent* coordinator was free, on the reasoning that this moves load and adds none.

That was wrong. At 400 queries a second against an overloaded cluster on a busy machine, the client sent 1,069 hedges for 4,003 queries: 27%. Each client thread sent each coordinator about 17 requests a second, so a merely slow one often owed an answer and gave none for 50 ms.

**Now** (`b1459ae`). Steering new calls away is what moves load, and it stays free. Hedges always draw on a budget: 5% for stranded reads, and 2% for other slow ones, kept apart so that costly queries cannot spend what a pause will need. Savings fade in about 2 s, so the burst allowed grows with the rate. On a cluster whose median was 60 to 70 ms, hedges were 6.6% to 7.9% of the queries, which is both budgets spent, with the checks' own queries earning a little more.

Writes are never hedged. A second copy of a versioned put would be harmless, but its 409 would say "nothing was written" of a write that was.

## The driver's own cost

Against canned answers at 25,000 queries and 6,000 writes a second, on a busy machine, two client threads were each about 80% busy, and the driver used 2.2 cores. Starting cold at that rate built a backlog of 2 s, which took 16 s to clear. The warm-up now ramps, and there are four threads.

## A stopped coordinator, told from a slow one

With a rack stopped, [one search was answered after 6.3 s](real-machines.md), when the rack woke. `ClientTest` and `RouterTest` reproduce four ways for a read to wait that long, each of which failed before:

- When all coordinators seemed silent, a call went to the least busy. That is the stopped one, which calls have been avoiding. It now goes to the one that answered last.
- A hedge's 429 or 503 waited for the first attempt without limit.
- More reads were stranded than the hedge budget allowed. A client that sent no more earned no more.
- Three attempts all met stopped coordinators.

| remedy for the last three | verdict |
| --- | --- |
| Give up on a silent coordinator | A client with one slow search finds its coordinator silent, so a hedge's 429 would beat a good answer. |
| Give up at the deadline | The client knows the cluster's default only from some 429s, and does not parse a search's own `timeout`. |
| Let the budget grow with time | 35 stranded reads would take seconds at any rate that is safe in overload. |
| Ask the coordinator something trivial, and give up if it stays silent for 100 ms | Kept. It needs no knowledge of the request. Only a read that is stuck sends it, and one probe serves all of them. |

## No hedges into a shared queue

Just past goodput, hedges were 3% of the queries. The budget saves up 2 s of them, and a burst of writes that slows every coordinator spends them all at its peak, in the same queues.
A read whose own coordinator is answering is now hedged only if the other's last few reads were quick. That follows from the reasoning, and its gain was not measured.

## A stall in overload

In one overload of cold nodes, over 45,000 refusals came late within 15 s. From reading, not confirmed: the throttle ended 250 ms after the last 429, so a stall of the coordinators released the whole flood.
It then waited in the client's queues, and was sent even for searches that had been given up. A search that is given up now counts as a refusal, and leaves the queue.

## Reads stranded on a wide cluster

On 300 machines the median search takes 60 ms, so a read was hedged after 100, and its coordinator counted as silent after 50. A read that was over 50 ms old when its coordinator stopped
found it not yet silent, and the others too slow for a hedge. It looked again at 200 ms, too late. By arithmetic that is 0.04% of queries under the standard pauses, of the 0.1% that may miss.

A read now looks again at the moment when its coordinator would fall silent, and is hedged then if it is 50 ms old. Four unanswered calls must show the silence, or at a low rate every slow search would pass for one.
`CallTest` shows the earlier hedge. Its gain was not measured by itself.

## A storm of handshakes

Every request that finds no idle connection opened one. With TLS that turned a delay into a collapse: the handshakes filled the client's thread, so more requests found none idle.
Now eight are under way to a coordinator at most, and other requests take whichever connection is free first.

Three one-core nodes with TLS and keys, and a driver on one core of a busy machine, stepped from 1,000 to 4,000 queries a second for 12 s, which is past what either can do. By turns:

| | good | median, ms |
| --- | --- | --- |
| no bound | 0%, 0% and 62% | 13,200, 13,200 and 82 |
| eight | 34%, 24% and 44% | 183, 235 and 83 |

So the bound ends the collapse, though the one run without it that did not collapse was the best of all. A distant client now opens only eight connections in each two or three round trips.
Other clients can still raise such a storm, and a node does their handshakes on the threads that send its answers.

## Details of the behaviour

A read goes elsewhere after a failed connection, a 503, or a 429 that most other coordinators do not give. A write fails with `sent()` true after a lost connection, or a proxy's 503 or 404. A silent coordinator gets no new calls while another answers, and one that refuses reads gets fewer. All attempts for one page of a scroll count as one use of its id. Behind a proxy, a bulk that waits for room is uploaded again every 15 s.

While it throttles, the client hedges no search, and gives a 429 to one with no `timeout` that is about to miss the cluster's deadline. A request that finds a coordinator's queue full goes elsewhere, or fails unsent.
