# One machine, after the heap's table

The main job at `de122b0cb` (new) against `72db24e3` (old), 82 commits earlier, on a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else. The builds took three turns each, the old one first, with no run to warm up. Each used its own script and driver, whose sources are the same in both. Every run is given. "Wait" is the processor seconds for which the machine waited for its host in the whole run. No run found a wrong answer: each checked over 850,000 and audited 5.

    perf/scripts/steps --threads --docs 500000 --audit 5 unique:25:10:14000,18000 unique+faults:5:20:12000

Each step has the share that was good, the median and p99 of queries and the p99 of writes in ms, and the servers' ms of CPU for a query. Every step with faults had two pauses.

| run | wait | loaded a second | 14,000 | 18,000 | 12,000 with faults |
| --- | --- | --- | --- | --- | --- |
| old 1 | 67.5 | 41,168 | 99.582%, 17/169/198, 1.41 | 100%, 24/55/85, 1.07 | 100%, 29/96/98, 1.60 |
| new 1 | 3.9 | 48,340 | 100%, 19/103/102, 1.24 | 100%, 23/46/78, 1.04 | 100%, 25/61/87, 1.49 |
| old 2 | 1.3 | 48,655 | 100%, 16/78/77, 1.22 | 100%, 23/45/76, 1.02 | 100%, 25/67/81, 1.56 |
| new 2 | 0.5 | 49,145 | 100%, 18/44/83, 1.12 | 100%, 23/50/79, 1.06 | 100%, 24/60/86, 1.42 |
| old 3 | 0.5 | 51,573 | 100%, 16/35/65, 1.09 | 100%, 23/50/83, 1.08 | 99.994%, 22/109/119, 1.28 |
| new 3 | 0.7 | 50,394 | 100%, 17/39/78, 1.15 | 100%, 24/70/114, 1.13 | 100%, 21/55/72, 1.32 |
| old, medians | | 48,655 | 100%, 16/78/77, 1.22 | 100%, 23/50/83, 1.07 | 100%, 25/96/98, 1.56 |
| new, medians | | 49,145 | 100%, 18/44/83, 1.15 | 100%, 23/50/79, 1.06 | 100%, 24/60/86, 1.42 |

The new build missed no query. Old 1, which waited most for its host, did not meet 14,000, with 291 partial and 296 refused. Old 3 had 14 late and one partial with faults.

These are a query's µs by thread, at 18,000 and then with faults. Overhead is all but the search, merges and compiler.

| run | overhead | search | clients | coordinator | replica | merges | compiler |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 381; 566 | 459; 715 | 163; 193 | 43; 82 | 54; 120 | 186; 197 | 43; 106 |
| new 1 | 376; 535 | 454; 666 | 165; 184 | 43; 79 | 52; 112 | 156; 177 | 47; 102 |
| old 2 | 378; 556 | 457; 684 | 160; 187 | 42; 81 | 53; 119 | 145; 213 | 45; 86 |
| new 2 | 368; 533 | 447; 636 | 158; 183 | 41; 79 | 51; 111 | 205; 107 | 50; 105 |
| old 3 | 370; 504 | 456; 579 | 159; 177 | 41; 75 | 53; 105 | 221; 72 | 49; 91 |
| new 3 | 380; 513 | 461; 585 | 164; 179 | 41; 77 | 52; 108 | 234; 100 | 75; 83 |

The medians of a query's CPU changed by -6%, -1% and -9%, and that of the load's rate by +1%. Each lies inside the old build's range, which for CPU spans 26%, 6% and 21% of its median. So **these runs show neither a gain nor a loss, and their noise would hide a change of 3%.** In the two quiet pairs the changes were -8%, +4% and -9%, and then +6%, +5% and +3%.

The steadiest figure is search plus overhead at 18,000, which leaves out merges and the compiler: 826 to 840 µs under the old build and 815 to 841 under the new, with medians of 835 and 830. A rise of 3% there is unlikely.

The new build was worse in two places, and neither was traced. Its median query at 14,000 took 1 to 2 ms longer in every pair. And new 3 had the worst step at 18,000, with p99s of 70 and 114 ms and the most time in merges and the compiler.
