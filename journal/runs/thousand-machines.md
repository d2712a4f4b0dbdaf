# 1,000 machines

**The question.** Does a cluster of the brief's width form, load, serve and keep its promises, and what fills first? No such cluster has served a search. Local processes share cores and have free packets, so they cannot say what 927 leaves of one core can carry.

**And before it,** one cell of it on 109 machines: do the scripts work on real hosts, and does the new router work on leaves of one core? The whole can be paid for only once.

**1,000 machines could not be had:** the most on offer was 500. So the run has 500, with the brief's 1,000 shards of 3.

Both runs had the router of `b7158b7d` and the kept pilot, *unique* queries, slow shards and pauses, and steps of 30 s in the order given. Each is one run.

## One cell

93 leaves of one core, 5 relays, 6 coordinators, and 300,000 documents in 100 shards, with 2.4 writes for 100 queries. Each leaf and relay then has the load that it would have among 1,000.
3,000, 6,000 and 9,000 queries a second were met. 12,000 was 99.42% and then 99.98% good, with the leaves 30 to 40% busy.

## 500 machines

453 leaves of one core, 25 relays of 3, 12 coordinators of 4, 5 controllers of 4 and 4 drivers of 6. 3 million documents, and 24 writes for 100 queries. No setting was changed from its default.
Every shard was active within a minute of the start, and the load took 40 s. The hosts stole 8% of the leaves' time, over 24% of one leaf in ten, and up to 45% of a relay's.

| queries a second | good | refused; partial; late | median and p99, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| 3,000, cold | 98.58% | 16; 1,217; 47 | 72, 207 | 138 |
| 6,000 | 98.04% | 953; 2,486; 91 | 86, 210 | 159 |
| 9,000 | 99.86% | 16; 262; 104 | 82, 176 | 147 |
| 12,000 | **95.86%** | 10,164; 4,539; 179 | 106, 214 | 188 |
| 12,000 | **96.65%** | 7,754; 3,770; 543 | 103, 221 | 209 |
| 12,000 | **99.60%** | 403; 749; 270 | 88, 186 | 160 |
| 12,000 | **96.16%** | 8,523; 4,754; 561 | 103, 217 | 183 |
| 16,000 | 67.8% | 135,644; 17,465; 1,074 | 129, 239 | 220 |
| 20,000 | 57.9% | 228,569; 24,241; 142 | 118, 229 | 167 |
| 25,000 | 38.2% | 447,914; 16,622; 9 | 30, 223 | 164 |

**It forms, loads and serves, and no rate was met.** None of 3.4 million answers was wrong, and 96 were audited.

**Nothing was full.** At 12,000 a leaf was 59% idle, and the least idle 24%. A relay's loop took 37% of a core, and a coordinator's 28%. No packet was lost. A complete answer waited 8 ms to start, 5 for the marks, 8 for its pilot and 73 for its ranking, where a round trip from a relay to a leaf was 6 ms, and 17 for one leaf in ten.

**Wrong guess: that one cell predicts five.** It has a fifth of the copysets with two starved machines, and a query waits for the worst of them.
