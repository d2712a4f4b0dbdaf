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

Measured on three nodes of two cores ([the table](../docs/overload.md#measured)), the aim is missed. At three times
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
