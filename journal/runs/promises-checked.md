# The promises, checked on the way to release 0.6

A model that wrote none of the code extended an earlier tester's recording clients and checker. All runs shared four cores of a busy machine, once each. **So they say nothing of the deadline,** though the checker judges it. The scripts are the tester's own, and are not in this repository.

No acknowledged write was lost. One kind of wrong answer was found, in [alerts](../percolation.md), and is fixed.

## The promises

| promise | the record must show |
| --- | --- |
| An acknowledged write survives any minority, and old or empty disks | `GET`s are linearizable, and lack no document. |
| A later search reflects it | No hit, snippet, bucket or count is of a replaced version, and none is missing. That holds for each item of a load that outran a replica. |
| A refusal writes nothing, and a 500 overrides no later write | No read shows such a write. A bulk's items apply in order. |
| Conditional and versioned writes are linearizable | Each race of two to five operations on one id has an order that explains every answer. All orders are tried. |
| Two writes never both say `created` or `deleted` | Those answers alternate in some such order. |
| Hits are exactly the best of the covered shards | On documents that never change, ids, totals, facets and pages equal a model's, and scores equal BM25. |
| Coverage is honest | `partial`, `timed_out` and `_shards` agree with it, and a partial answer that would look whole is an error. |
| Every search is answered in 250 ms | The time from the send until the kernel has the last byte, with no slack. |
| One fault costs no answer, and overload only refusals | Searches are complete, or get 429 in a flood. Writes and `GET`s go on. |
| A takedown is for ever | Nothing shows it, later writes get 410, and its receipt is listed. |
| Its text is erased | Every receipt comes to say so, and from then on no data folder has the text in plain. |
| Alerts are right, also through a filtered alias | Every document is a saved search too. None is missing, hidden or taken down, and its slots are of the version shown. |
| A lost site loses no takedown | A restore from the backup and the fenced standby has every acknowledged one, and every write from before the backup. |
| The cluster heals by itself | Within 100 s, with no node exiting. |

**Not checked:** keys and TLS, jobs, swaps and lineages, scrolls, routing, overrides other than `wiped`, upgrades, clocks, power cuts and failing fsyncs. [Earlier runs](last-check-of-the-promises.md) have some of those.

## The records

A storm has two to four faults at once: kills, pauses, cuts, stalls, lag, slow shards, and empty, old or damaged disks. Only one data node and one controller lose data between two healings.

| scene | commit | faults | writes acknowledged | races | searches answered | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| A storm at two sites, with full disks, and then the first site's loss | `43dd70f5` | 9 | 7,218 | 2,274 | 4,583 | 2 alerts |
| | `313021f8` | 25 | 3,356 | 753 | 2,381 | 1 alert |
| A storm with pilots and three copysets a node, while nodes join and leave and the controllers change | `43dd70f5` | 29 | 10,190 | 2,421 | 8,080 | 1 alert |
| | `313021f8` | 45 | 2,481 | 793 | 2,644 | 0 |
| A storm with relays, pilots, floods, and loads beside a starved replica | `43dd70f5` | 30 | 2,350 | 631 | 1,758 | 2 alerts |
| Nine data nodes as shipped, one fault at a time, and a flood | `43dd70f5` | 14 | 15,756 | 3,304 | 17,170 | 5 alerts |
| The same without the optimizing compiler | With the fix | 14 | 15,078 | 4,287 | 10,061 | 0 |

The first run also accused the restore and the paging. Both were the tester's mistakes: it looked up generated ids under other names, and paged past the last hit.

The nodes as shipped were 16 JVMs, and for four minutes they overloaded the four cores, probably by compiling. Of 12,527 timed searches, 67 were late, and 2,684 were partial or wrongly refused. Some writes and `GET`s were refused too. During the last fault, an emptied disk, all 4,935 were complete, and the slowest took 160 ms.
The run without that compiler was overloaded throughout. Most of its 12,961 timed searches were partial or refused, and none was late.

**The checker can fail.** It plants 40 kinds of error in each record, and each kind was caught in some run. A build with the mutants `no-marks`, `pilot-passes-for-whole`, `guessed-floor-is-not-checked` and `no-write-waits-for-a-creation` gave 4 replaced versions, 25 wrong top lists and 483 double claims in one storm.
It also had the patch `merge-keeps-erased-text`, which then only made merges fail. So no real build has tested the scan of the disks. The patch has since been mended, but the checker has not run with it. A form of it that leaves the text unpacked fails the engine's `ErasureTest`.

## Aimed at what is new

All at `43dd70f5`.

| what | how | result |
| --- | --- | --- |
| Overtaken writes, and the notices of acknowledgement | 38,041 races, beside pauses, cuts and stalls of 50 ms to 1.2 s. Half also had kills and drains. | All linearizable, and no change was claimed twice. 288 operations got 500. |
| The kept pilot | 6,295 result pages of many kinds, with and without relays, against the front of a list of 400. Some words' best hits lay in a few shards, and leaves were paused. | All equal, with 5,434 pilots and 561 repeats |
| Large merges | 330,000 documents on four nodes, with edits, 720 takedowns, a drain, and kills and full disks during rewrites | 7,800 searches and 8,450 reads equalled a model. No erased word was left in a file. |
| Alerts | One saved search edited again and again | [Wrong slots, and lost alerts](../percolation.md). After the fix, none in 2,191 answers. |

In one race with restarts nobody said `created`: a put that took 1.6 s said `updated`, as did the update that built on it. The promises allow that of a write that is held up, and it did not repeat.

## After the last change, on 16 cores

The same clients and checker then ran on 16 cores that nothing else used, though other work ran on the machine's others. The hosts stole 13 and 16% of the time. One scene has one fault at a time and a flood, and judges the deadline. Three storms of overlapping faults follow it. The last column has the final code.

| | `bf668b17` | `4c2bee80` |
| --- | --- | --- |
| Wrong answers, and acknowledged writes that were lost | None, with 36,153 writes | None, with 34,384 |
| Searches over 250 ms, with no fault, under one, or in the flood | None of 109,531 | None of 107,928 |
| Searches that were refused or partial under one fault | **2** of 55,514, and 10 of 4,358 pages and alerts. All came as a wiped node started, as did 3 writes that failed. | None of 53,255 |
| Partial answers in the flood, of those that it admitted | **85** of 12,611 | **72** of 11,577 |
| Kinds of planted error that were caught | 39 of 40. It missed a write that a backup lacks. | 40 of 40 |

The flood's partial answers were marked so. Whether the window's slack adds to them was not tried.
