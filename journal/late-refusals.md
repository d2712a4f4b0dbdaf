# Why refusals came late

[admission-window.md](admission-window.md) has since replaced these rules.

At three times goodput, some responses took 831 ms on 15 machines, while the nodes' own histograms
started their clocks only when a request was read. So the first step was to ask the kernel when each
request arrived (`TCP_INFO`, 3% of the client threads' time). From then on the histogram told a late
server from a late driver.

The figures are single runs on three local nodes, on a machine that other work kept busy.

| cause | how we knew | remedy |
| --- | --- | --- |
| Writes are tripled too, and nothing shed them. They took the processors, and then all of the client's connections. | Two cores a node: 11% of goodput served, answers after 5.6 s, and 42% of the samples in applying, packing and folding. | Limit puts in flight while searches are shed. With the next row, 129%. |
| A refusal was parsed first, and went through the coordinator's loop. | Parsing took about 30 µs of a socket thread. | The door repeats the coordinator's last refusal for 25 ms. |
| On epoll, Netty accepts one connection in each round of its loop. | Only an overload's first seconds were late, by up to 4.4 s, while the loop never slept. | Accept all that wait. |
| Linux stalls a process with threads when its table of open files doubles. | 32 to 40 ms each time, in a script. | The launcher grows the table first. |
| Many admitted queries are answered at their cutoff, where a collection makes them late. | 4,790 late answers in two runs, with pauses of up to 60 ms. | A wider margin while shedding, with client threads of their own: 94 in the next run. |
| The driver needs more than two cores for 27,000 queries a second. | A run with 29,565 late answers, of which the nodes saw none. | Give it more. |

## Wrong guesses

- **Netty's limit of 16 accepts a round.** Raising it changed nothing. The loop stops when a read does not fill its buffer, and an accept never does.
- **A wider margin at all times.** It turns slow answers into partial ones, and without overload few are near the cutoff. It now applies only while shedding.
- **64 puts in flight.** On one core that still left searches 9% of the processor, and 78% of goodput was served. One put for four searches gave 69 to 101%.
- **Admission was too lenient,** since 6% of the answers served were partial. A stricter rule changed nothing. Queries with a new term stood in each leaf's queue twice, and running surveys first took partial answers from 6,400-7,100 to 2,500.

Refusing puts whenever they queue was not built. They must wait out a change of the controllers' leader.

## With ticks and the new index

Measured on three nodes of two cores ([the table](runs/overload.md#measured)), the aim is missed. At three times
capacity more than the goodput is served, but 3 to 5% of the queries are partial. At ten times, almost nothing is served, and the nodes'
own histograms show 31 to 62% of the 429s late.

Alone on a compiled loop a refusal costs 15.5 µs, of which two thirds is four system calls, and a whole search 49 µs. Four patterns that were
compiled for each search made those 16.1 and 52 (one run each). So the guess that refusals had only to be cheaper was wrong: 10,000 a second
should need a sixth of a core. A profile of a barely warm node under that load, on a busy machine, shows what else goes on:

| threads | share of the node's processor time |
| --- | --- |
| the one client thread, much of it not yet compiled | 24% |
| the compiler | 23% |
| writing, applying, merging and marking, mostly for deletes and takedowns | about 45% |
| searching | none |

The workload's deletes and takedowns are a fifth of its writes, so at ten times the rate they are twice all its usual writes. The client thread
falls behind, every search has waited, and the door refuses them all.

| option | outcome |
| --- | --- |
| In lasting overload, refuse any search that has waited a tenth of its time | Built, and in these runs. It was not measured apart. |
| Shed deletes too | Not built. A delete must get through an overload. |
| Lower the priority of the loops that write | Not built. Leaves share the replica's loop. |
| Coordinators on machines of their own | Not measured. |

## The loops must outrank the searches

Our client hid how late the nodes were. By their own clocks, 4,000 answers and 5,500 refusals of 293,000 were late in one run from 1,000 to 25,000 a second.
The kernel's accounts showed why: the HTTP thread had run for 23 s and waited for a core for 150. It had a search thread's share, so the overload queued in the sockets. There no window counts it, and finished answers and the deadline's timers wait behind it.

We gave the loops and socket threads a niceness of -5, and changed it back and forth in running nodes, for about 7 s each. Three nodes shared two or three cores of a busy machine. Each cell is one set of turns.

| offered | late by the nodes' clocks, at 0 | at -5 | complete a second, at 0 | at -5 |
| --- | --- | --- | --- | --- |
| 3 times goodput | 83, 246, 80 | 0, 0, 1 | 1,886; 1,985; 1,667 | 1,768; 1,418; 1,351 |
| the same, with 350,000 documents | 747, 0, 0 | 0, 0, 0 | 1,395; 2,523; 2,753 | 2,322; 2,609; 2,038 |
| just past capacity | 830, 537, 0 | 16, 0, 0 | 6,920; 5,164; 5,001 | 5,808; 3,539; 5,245 |
| the same, with 350,000 documents | 591, 76, 356, 11, 36 | 1, 0, 30, 1, 3 | 2,765; 2,833; 2,977; 2,947; 2,443 | 2,745; 2,922; 2,955; 2,468; 2,606 |
| nodes that were still compiling | 37, 16, 16 | 0, 2, 0 | 1,422; 706; 1,007 | 524; 416; 1,227 |

Late responses fall by 98%, and every refusal is then the window's. **About a tenth less is served in overload,** and less still by cold nodes, probably since a narrow window makes small batches. We kept it: the deadline is a promise, and the rest a rate.
At -10, with the collector raised too, a third less again was served. A window that narrows less readily once it is small served 9% more in five noisy turns, with six times as many partial, and was not kept.
Coordinators do not share evenly: one had a window of 4 to 25 while another had about 100.

With this and [the client's changes](client-hedging.md#a-stall-in-overload), three nodes on two cores were full at 1,000 to 1,500 a second. In steps of 15 s, they served 1,170 of 5,000 and **540** of 15,000, with under 0.03% partial and the slowest after 231 ms.
So tenfold overload misses its rate on such nodes. Its deletes and takedowns, which are never shed, are then over twice all the usual writes. A step at 1,500 afterwards had an answer after **266 ms**.

Three cold nodes on two cores served only 100 to 200 a second at either priority, with the compilers taking two fifths of the time. A full node that is cold stays cold for minutes.
What is still late is probably a collection that meets a query at its cutoff. Collections took up to 130 ms on those shared cores.

## The limits on abandoned writes

If your client times out and then writes the same id again, the abandoned request must not undo the newer one.
So a node drops a write whose client has hung up, and stops a bulk where it is. Closing only the sending half of a connection, or only its TLS, counts as hanging up.

A write is stored only if its client is seen to be waiting after the write has its place in the order of its id. A bulk that has been silent for 4 s first sends spaces, and stores nothing unless its connection outlasts them. On Linux for x86-64, no write begins once the node's bytes have gone unacknowledged for 9 s.

A network can hide a hang-up, so a node also refuses old requests:

| request | gets 429 |
| --- | --- |
| A single put or delete, a job, or a change of indices, aliases or templates | Once it has waited for its `timeout`, taken as at least 9 s and at most 25 s. Waits in the node, pauses of the node, and gaps of 2 s or more in the upload all count. |
| A *slow put*: one with an id and no external version, whose upload takes over 2 s | If its id may have been written, or its index replaced, since the upload began. |
| The rest of a bulk's puts and deletes | After 25 s without progress. |

So that clients on slow links can write, a slow put may outlast the limit in the first row, unless its id is deleted or was written in the 25 s before it began.
Heavy writing, or a replica's restart, can make a document seem newer than it is. If a slow put gets 429 for any of these reasons, send it to the same node again: it succeeds unless the id has been written meanwhile.

No server can detect these cases, in which the write may still be stored:

- A cut network, a proxy or the client's own buffers hide the hang-up for less time than those limits. A cut beyond a proxy, or one that began before the request's first byte, hides it for any time.
- A proxy queues the whole request and forwards it after the client has gone. In HAProxy, `option abortonclose` prevents that, as does a put's `Expect: 100-continue` if the client waits for the answer. `if_seq_no` or an external version makes it harmless.
- A client resends a write whose coordinator stopped. Documents without ids are then stored twice.

External versions or [`if_seq_no`](../docs/guides/updates.md#conditions) make all three harmless. None can undo a takedown.

## Details of the behaviour

A write, job or change of indices gets 429 once it has waited for its `timeout`, taken as 9 to 25 s. So do the rest of a bulk's puts and deletes after 25 s without progress, and a put with an id and no external version whose upload takes over 2 s, if its id may have been written meanwhile. No server can detect a hang-up that is hidden for less time, beyond a proxy or before the first byte. A resent document without an id may be stored twice.

Beside other actions, a bulk's takedown has the last quarter of a `timeout` to itself. No operator's command begins once its client has hung up, or after a wait of 9 s.
