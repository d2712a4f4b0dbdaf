# Cold nodes, and the cost of a query outside its search

Six nodes and the driver on one machine of 32 cores, with 1 million documents and the *unique* mix. `622e13dd` and `24a983f9` took three turns each. Answers were checked, and not audited.
Each run had a load, 35 s from [cold](../warming-up.md#a-head-start-for-the-compilers), and then the phases of this command:

```sh
perf/scripts/steps --threads unique:15:12:14000 unique+faults:6:12:11000 unique:1:3:50
```

Cells are medians, with ranges in brackets.

| µs a query | clean, before | after | slow shards and pauses, before | after |
| --- | --- | --- | --- | --- |
| clients | 215 | 160 | 195 | 167 |
| coordinator's loop | 82 | 55 | 114 | 84 |
| replica's loop | 127 | 67 | 179 | 114 |
| control | 54 | 27 | 47 | 27 |
| writes' loop | 53 | 24 | 61 | 28 |
| log | 20 | 11 | 26 | 13 |
| puts and look-ups | 71 | 54 | 78 | 59 |
| the rest | 42 | 30 | 62 | 41 |
| **all but searches, merges and compiling** | **662** (653 to 670) | **424** (412 to 466) | **765** (758 to 771) | **532** (510 to 566) |
| searches | 605 | 537 | 889 | 816 |
| context switches | 5.1 | 2.6 | 6.2 | 3.6 |
| median and p99, ms | 11, 37 | 17, 37 | 33, 98 | 26, 48 |
| late answers in three steps | 1 | 0 | 17 | 0 |

**That is 0.64 and 0.70, where [the beat](../beat.md#what-it-gains) had left 0.74 and 0.72. The aim of 0.6 is missed.** Some of the gain may be that the later build was warmer. The idle median was 3.4 ms before and 2.9 after.
**Loads took 51,100 documents a second before (46,900 to 52,900) and 38,600 after (36,400 to 44,300).**

One run of the later build went on to 16,000 and 19,000 a second with faults, 6 s after a new driver had started. They were 91% and 79% good, with 2,402 and 602 late answers, or 1.5% and 0.3%. So **a full machine that the driver shares still has late answers.**
At 22,000 it served 13,400, whether or not its search threads were [confined to cores](../cores-for-searches.md).

## What changed since the beat

None was timed by itself. The shares are of profiles from before it.

| change | what it had cost |
| --- | --- |
| Notices of acknowledgement go with the next writes. | A packet and a wake-up at each replica, for each beat of writes, and 6% of the writes' loop |
| Hits are decoded one at a time, and only while they can win. | Decoding and merging were an eighth of the yardstick's loop of searches. |
| A call's attempts are copied only when one has ended. | 5% of that loop |
| A loop wakes a client thread once for its round of answers. | 2 to 3% of that loop |
| The drill no longer starts a timer that ticks for ever. | 100 wake-ups a second |

## Not built

| | why |
| --- | --- |
| Merge `clients` and `searches` | On the yardstick `searches` alone takes 75% of a core. |
| Remove `Express` and the replies' linger | [The simulation](../beat.md#timers-after-the-beat) found them worth their messages. Its passes are 12% of the yardstick's loop of searches, so it deserves another trial. |
| A leaner way through HTTP | A quarter of the clients' threads is the kernel, and a third parsing. No other method has over 3.5%. |
| Small puts on the loops' own connections | About 2%, and a large reply's retries rely on the order within one connection. |
