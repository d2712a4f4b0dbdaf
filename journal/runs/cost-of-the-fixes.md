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

## With notices of acknowledged writes

`3fd55cdb` adds those, pending joins, erasure's priorities and the changes to admission. The command and the turns were the same.

| | `5c2822c0` | `3fd55cdb` |
| --- | --- | --- |
| Seconds that the cores waited for the host | 335; 22; 4 | 85; 1; 1 |
| Loading, thousands a second | 34.1; 40.9; 47.5 | 36.0; 49.4; 50.8 |
| Good at 14,000 a second, % | 58.4; 93.9; 98.1 | 88.0; 100; 100 |
| CPU for a query there, ms | 1.69; 1.93; 1.95 | 1.90; 1.71; 1.39 |
| Good at 18,000, % | 66.6; 92.4; 100 | 86.6; 100; 100 |
| CPU for a query there, ms | 1.36; 1.51; 1.31 | 1.52; 1.25; 1.21 |
| Good at 12,000 with slow shards and pauses, % | 82.8; 97.2; 100 | 96.6; 99.94; 97.6 |

The host grew quieter from run to run, which favours the later build in each pair. So these runs show no large cost, and cannot show a small one.

## With nearly all of the fixes

`93fbc7a0` adds holds, the marks in ballots and the bounds on large answers. The command and the turns were the same. The host was quiet but for the first run.

| | `5c2822c0` | `93fbc7a0` |
| --- | --- | --- |
| Seconds that the cores waited for the host | 105; 2; 1 | 2; 1; 3 |
| Loading, thousands a second | 41.9; 49.0; 50.8 | 50.2; 52.3; 50.7 |
| Good at 14,000 a second, % | 98.9; 100; 100 | 99.999; 99.99; 100 |
| CPU for a query there, ms | 1.83; 1.78; 1.62 | 1.90; 1.84; 1.94 |
| Good at 18,000, % | 99.7; 100; 100 | 100; 100; 100 |
| CPU for a query there, ms | 1.36; 1.25; 1.27 | 1.25; 1.18; 1.24 |
| Good at 12,000 with slow shards and pauses, % | 97.6; 99.99; 99.80 | 100; 99.72; 98.3 |
| CPU for a query there, ms | 1.59; 1.54; 1.59 | 1.55; 1.70; 1.58 |

The first step again takes more CPU, by 7% at the median. It comes soonest after the start, so this may be compiling, which we did not check. Each build met the rate under faults in one run of three.
