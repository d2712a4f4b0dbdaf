# The main job, before and after the fixes since `5c2822c0`

Six nodes and the driver on one machine of 32 cores, by turns, three times each. The host kept the first pair of runs waiting for processors, that of `5c2822c0` four times as long.

```sh
perf/scripts/steps --docs 500000 --audit 5 unique:25:10:14000,18000 unique+faults:5:18:12000
```

| | `5c2822c0` | `a19c4b9f` |
| --- | --- | --- |
| Loading, thousands a second | 35.8; 48.5; 50.5 | 45.9; 49.6; 50.9 |
| Good at 14,000 a second, % | 80.7; 100; 99.95 | 91.0; 99.87; 99.96 |
| CPU for a query there, ms | 1.81; 1.82; 1.80 | 1.89; 1.91; 1.95 |
| Good at 18,000, % | 75.2; 100; 99.98 | 85.4; 100; 100 |
| CPU for a query there, ms | 1.42; 1.27; 1.25 | 1.51; 1.24; 1.29 |
| Good at 12,000 with slow shards and pauses, % | 95.9; 97.8; 97.8 | 97.1; 98.4; 98.6 |

The first step takes about 5% more CPU. The others differ by less than their runs do. Neither build meets 99.9% under faults at this rate.
