# Overload and late answers

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

## Late answers

A response is late if its coordinator stops for longer than the 50 ms that are kept for that, or gets searches faster than it can refuse them.

These are counts from a shared machine of 32 cores, with 20,000 news articles in 48 shards and 200 puts a second. A plain open-loop client had a core of its own, and opened up to 9,000 connections to one coordinator.
It timed each search from its last byte to the answer's. The left column has three data nodes of one core and a coordinator of two, and adds up two runs. Its rows for a stopped rack and for restarts are from one run, with one thread for clients and no rehearsed flood.
The right has three nodes of one core with every role, in single runs. The left column's other rows were recorded at `977bd71`, and the rest at `d21f65b`.
Each flood begins with no connection open, and on the left only its first second had late responses.

| | separate coordinator: late, slowest | every role: late, slowest |
| --- | --- | --- |
| 9,000 a second on the left, 5,000 on the right | 0 of 179,812, 205 ms | 0 of 49,952, 218 ms |
| 30,000 and 15,000 a second | **7,281** of 1,197,174, 350 ms, 501 of them 200s. Two floods of four had none. About 7,300 a second were complete. | 0 of 150,052, 155 ms. An earlier run had **4,431**, all 429s. |
| One rack stopped, and other data nodes paused | 0 of 29,843, 203 ms | 0 of 17,644, 200 ms |
| All nodes killed, and overloaded from the moment that `GET /` passes | 0 of 104,033 in four restarts, 248 ms | **61** of 29,736 in three, 265 ms, all of them 429s |
| Five times the rate at once, on nodes that are still compiling | 0 of 149,859, 208 ms | **3,293** of 45,141, 715 ms |

## Measured

Three nodes of one core and 2 GB, each with every role, and a driver with five cores of its own, on a 32-core machine that other work kept busy. They held 50,000 documents, and got the *busy* mix, whose writes grow with the rate.
Goodput was about 3,500 queries a second. Each row is one step of 30 s, at `33cfb0d`.

```sh
perf/scripts/overload --cores 1 --docs 50000 --rates 3500,10500,35000   # a plain client: --driver --no-throttling
```

| client | offered, queries a second | complete in time, a second | partial | slowest response, ms |
| --- | --- | --- | --- | --- |
| ours | 10,500 | 4,040 | 1 query | 219 |
| ours | 35,000 | 4,130 | 1 query | 231 |
| plain | 10,500 | 5,680 | 0.01% | **430** |
| plain | 35,000 | **1,910** | none | **295** |

A second after each pair of steps, 2,000 a second were all complete. The machine's speed changed between the two pairs.

- At ten times goodput a plain client's refusals take much of the processors. [Late answers](#late-answers) has newer counts of the slowest.
- Just past goodput few are refused and the queues are long. At 4,000 a second 1.7% were partial, and the slowest took 332 ms.
- In simulation, relays that are themselves the bottleneck still serve goodput, but 6 to 14% of the admitted queries are partial.
