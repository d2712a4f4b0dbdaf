# The main job, before and after the fixes of feature version 8

Six nodes and the driver on one machine of 32 cores, by turns, three times each. Every answer was checked.

```sh
perf/scripts/steps --docs 500000 --audit 5 unique:25:10:14000,18000 unique+faults:5:30:12000
```

`58ee8416` has the claims that make `created` exact, and routing.

| | `622e13dd` | `58ee8416` |
| --- | --- | --- |
| Seconds that the cores waited for the host | 498; 334; 2 | 151; 117; 9 |
| Loading, thousands a second | 33.7; 42.2; 48.9 | 43.4; 38.7; 45.8 |
| Good at 14,000 a second, % | 60.1; 54.5; 99.94 | 84.5; 82.5; 99.85 |
| CPU for a query there, ms | 1.64; 1.64; 1.91 | 1.89; 1.90; 1.93 |
| Good at 18,000, % | 61.4; 59.8; 100 | 76.2; 80.4; 99.97 |
| CPU for a query there, ms | 1.25; 1.32; 1.36 | 1.49; 1.49; 1.40 |
| Good at 12,000 with slow shards and pauses, % | 90.1; 84.4; 99.16 | 95.6; 98.2; 97.8 |
| CPU for a query there, ms | 1.74; 1.80; 1.61 | 1.74; 1.74; 1.64 |
| p99 of writes there, ms | 211; 203; 132 | 172; 218; 330 |

The host starved the first two pairs, whose refused queries cost little, so only the third compares. In it a query took 1 to 3% more CPU, and the load was 6% slower.
