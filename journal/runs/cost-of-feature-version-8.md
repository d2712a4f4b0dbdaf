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

## With nearly all of the fixes

The command and the turns were the same.

| | `622e13dd` | `77cd8042` |
| --- | --- | --- |
| Seconds that the cores waited for the host | 155; 255; 1 | 229; 1; 3 |
| Loading, thousands a second | 43.2; 44.3; 50.8 | 46.0; 47.0; 48.8 |
| Good at 14,000 a second, % | 86.5; 94.8; 100 | 91.1; 98.0; 99.90 |
| CPU for a query there, ms | 1.92; 1.89; 1.76 | 1.79; 1.82; 1.94 |
| Good at 18,000, % | 69.1; 97.8; 100 | 88.0; 100; 100 |
| CPU for a query there, ms | 1.40; 1.45; 1.25 | 1.42; 1.34; 1.30 |
| Good at 12,000 with slow shards and pauses, % | 91.4; 98.5; 98.6 | 74.0; 99.3; 98.8 |
| CPU for a query there, ms | 1.76; 1.57; 1.61 | 1.48; 1.58; 1.64 |
| p99 of writes there, ms | 465; 222; 211 | 344; 178; 226 |

The quiet runs of both tables are two of `622e13dd` and three of the fixes. Loading was 48.9 and 50.8 against 45.8 to 48.8, so about 5% slower. CPU at 18,000 was 1.25 and 1.36 against 1.30 to 1.40.
The first step was met in both of the former, and in none of the latter, for a cause that we have not found. Neither build met the rate under faults.
