# Service while nodes fail

Unless a section names a later commit, these figures are of the first release's index and query path, on the narrow workload.

| aim, at half of goodput | result |
| --- | --- |
| With one node failing, 99.9% of answers complete within 250 ms, and no write refused | Met in every run |
| Write p99 under 50 ms meanwhile | Met on one machine, at 25 to 37 ms, but not at 5/8 of goodput. The [last runs on separate machines](#separate-machines-at-earlier-commits) missed it, and predate [the work on it](write-latency.md). |
| A node back after 30 s away searches within 10 s | **Missed in two runs of three**: 9.2, 11.5 and 12.0 s |

The next two sections are from one virtual machine of 32 cores (AMD EPYC) that ran nothing else. Its host had other tenants,
so its speed varied: the same bulk load ran at 16,800 to 26,500 documents a second.

## One node failing

Twelve nodes hold 1 million standard documents in 1,000 shards of 3 replicas, and take the *unique* mix. Three of them are also
the controllers. Three others are the coordinators, and get no faults: a write sent to a coordinator that then stops has an
unknown outcome, which these figures do not show.

```sh
benchmarks/availability --faults none --pauses 0 --goodput 10000
benchmarks/availability --faults none,stopped,cut,stalled,leader,killed --pauses 0 --rate 4000
```

The first command found a goodput of 8,000 queries a second, in steps of 8 s. At 8,459, 0.33% were refused or partial.
That is one short search soon after the load, so it may be low, and the last column shows a higher rate.

Each row is 14 s, and the fault lasts for 10 of them. **Every answer was complete within 250 ms, and no write was refused**, in all four runs.
None of 1.85 million checked answers was wrong.

| fault | `c059d76` at 4,000: query p99, ms | write p99, ms | two trial builds at 4,000: write p99 | `682b779` at 5,000: write p99 |
| --- | --- | --- | --- | --- |
| none | 39 | **51** | 44, 24 | **56** |
| a data node stopped | 27 | 37 | 48, 28 | **57** |
| cut off | 20 | 27 | 30, 22 | **62** |
| on a stalled disk | 20 | 27 | 29, 24 | 49 |
| the controllers' leader stopped | 24 | 49 | not run, 26 | not run |
| a data node killed | 17 | 25 | 27, 20 | 46 |

The rows are in the order of the run, which begins about 40 s after the bulk load, and the first two are slow with a fault or without.
With the leader stopped, 22 and 29 writes took over 250 ms. The aim for p99 is then 1.5 s.
The trial builds are those with [other priorities and with saved postings](saved-rows.md#what-did-not-help). The search for goodput used the first.

## Coming back

`benchmarks/restart` kills a node that holds 250,000 documents (narrow ones in these runs, and standard ones now) and is also a controller, and starts it again after 30 s on 4 cores.
The cluster takes 1,500 queries and 360 writes a second throughout, and every query was answered in full and in time.

```sh
taskset -c 4-31 benchmarks/restart --runs 2
```

| `c059d76`, seconds | killed 30 s after the bulk load | the same, in another cluster | killed a second time |
| --- | --- | --- | --- |
| starting Java, joining and opening the index | 2.4 | 2.5 | 3.3 |
| replaying the log | 5.4 | 4.9 | 1.8 |
| copying what it missed | 2.5 | 2.3 | 3.0 |
| until its first ranking | 1.6 | 1.7 | 1.1 |
| **in all** | **12.0** | **11.5** | **9.2** |
| processor time meanwhile | 43 | 40 | 30 |
| of that, in Java's compilers | 16 | 16 | 11 |

That commit also rebuilt an index in memory beside these steps. The node's four cores are busy throughout, so slower ones take longer.
`682b779` took 8.6 s in one run. With two such clusters on the machine at once, ten restarts at and just after `cd1d43d` took **10.9 to 24.6 s**.
Write p99 was 20 to 25 ms with one cluster on the machine, and up to 203 ms with two. In 5 runs of 18, trial builds included, 56 to 223 writes took over 250 ms.
A kill of the controllers' leader would explain that, but the benchmark does not record who led.

Replay and copying grow with the write rate. At an earlier commit, with 3,000 writes a second on six nodes that shared one overloaded machine, they took 41 s.

## Separate machines, at earlier commits

These runs predate saved rows and the work on write latency, and have not been repeated. They had the same cluster on twelve virtual machines of
4 cores (AMD EPYC, about 2 ms apart) in three racks, with a driver on a thirteenth.

```sh
quillstone cluster plan --hosts hosts --out plan --data /data --shards 1000 --insecure --set faults=true
quillstone bench load --url $COORDINATORS --ledger ledger --docs 1000000
quillstone bench goodput --url $COORDINATORS --ledger ledger --threads 4 --duration 10s
quillstone bench run --url $COORDINATORS --ledger ledger --threads 4 --rate 5900,5900,... --duration 20s
```

Nodes were stopped and killed with signals, and cut off and stalled through `/_faults`.

### One node

Each row is 20 s, and the fault lasts for 10 of them. There are two runs, on different machines:

- Commit `91bed8c` at 5,900 *unique* queries a second, half of its goodput of 11,800. Its driver was up to
  79 ms late (p99.9), which counts against the cluster.
- Commit `bc536b3` at 5,000. Its goodput was 10,000 or more.

Of 1.60 and 1.36 million answers checked, none was stale, and no write was refused.

| fault | `91bed8c`: complete in 250 ms | query p99, ms | write p99, ms | `bc536b3`: complete | query p99 | write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| none (three rows) | 99.975% to 100% | 42 to 112 | 48 to 114 | 100% | 19 to 29 | 30 to 32 |
| a data node stopped | 100% | 50 | 66 | 100% | 25 | 41 |
| cut off | 100% | 40 | 52 | 100% | 50 | 55 |
| on a stalled disk | 100% | 41 | 38 | 100% | 24 | 35 |
| killed for 30 s, and back (two rows) | 100% | 55 to 64 | 63 to 70 | 100% | 23 | 36 to 39 |
| the controllers' leader stopped | 100% | 74 | 82 | 100% | 30 | 59 |
| cut off | 100% | 57 | 94 | 100% | 23 | 42 |
| on a stalled disk | 100% | 50 | 122 | 100% | 20 | 38 |
| killed for 5 s | 100% | 49 | 49 | 100% | 31 | 44 |

**The aim of 50 ms was missed** in
four of the five rows of a data node's fault in the first run, and in one in the second. Rows with no
fault are about as slow.

### 6,000 writes a second

Commit `bc536b3`, with `--rate 1000 --writes 600`. The workload's writes come in bursts of four times their mean rate. No
write failed, but the aim of 50 ms was missed, with a fault or without. The driver itself ran up to 80 ms
late (p99.9), and in a later run the nodes' collectors paused for up to 59 ms.

| fault | write p99, ms |
| --- | --- |
| none | 83 |
| a data node stopped | 71 |
| cut off | 94 |
| on a stalled disk | 54 |

### Pauses

Commit `bc536b3`, at 5,000 queries a second. Each row is 60 s in which nine nodes are each stopped 1% of the time, for 50 ms to 1 s.

| | complete in 250 ms | query p99, ms | write p99, ms |
| --- | --- | --- | --- |
| pauses | 100% | 29 | 55 |
| pauses, and three nodes of one rack stopped, a controller among them | 99.28% | 77 | 87 |

All the misses came during the two pauses of a second controller, whose node also held the second replica
of some shards. With no majority of controllers and one replica left, nothing can prove itself fresh.
Five controllers in five racks, or controllers that hold no data, avoid that.
