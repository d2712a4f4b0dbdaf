# A collector with short pauses

An answer is late if its coordinator stops for over 50 ms, so we tried ZGC in place of G1. Six nodes of `62b7a7fa` and the driver ran on one machine of 32 cores, by turns, three times each.
For ZGC, `bin/node.options` had `-XX:+UseZGC`, and neither `MaxTenuringThreshold` nor `MaxGCPauseMillis`. Both had `-Xlog:safepoint`.

```sh
perf/scripts/steps --docs 500000 --audit 5 unique:25:10:14000,18000 unique+faults:5:18:12000
```

| | G1 | ZGC |
| --- | --- | --- |
| Seconds that the cores waited for the host | 41.6; 10.0; 4.0 | 30.1; 0.8; 1.3 |
| Loading, thousands a second | 43.8; 37.1; 51.8 | 34.3; 44.9; 44.7 |
| Late answers with no fault | 889; 4,511; 0 | 1,805; 0; 0 |
| Late answers with slow shards and pauses | 74; 209; 1,011 | 552; 1,738; 3,465 |
| Good there, % | 95.4; 99.9; 97.4 | 71.3; 98.9; 97.8 |
| CPU for a query at 18,000 a second, ms | 1.54; 1.56; 1.29 | 1.52; 1.31; 1.33 |
| Safepoints of over 50 ms, loading included | 21; 30; 14 | 12; 10; 9 |
| The longest, ms | 213; 152; 260 | 172; 259; 176 |

G1 stays. ZGC did not end the long stops. We did not log their parts apart, and guess that on full cores most of one is the wait for every thread to reach it.
With no fault, lateness followed the host's waits, which were unequal, so these runs cannot rank the two there. With faults ZGC had more late answers in all three pairs.
