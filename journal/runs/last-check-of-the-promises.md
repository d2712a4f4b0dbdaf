# The promises, checked after the fixes since `5c2822c0`

All ran as separate processes on one busy machine of 32 cores, so no deadline was judged. The scripts are the testers' own, and are not in this repository.

## The record

A model that wrote none of the code listed the promises anew, and extended an earlier tester's recording load and checker with jobs, swaps back, restores and overrides. At `dac385fe` it made 11 runs of about 260,000 requests in all, and caught each of 35 kinds of planted error. It found nine bugs, two of them in the records, and each has a file in `bugs`.

Another model repeated it at `74a6cc9b`, after the last fix. No write was lost, and no answer was wrong.

| faults | writes acknowledged | swaps that succeeded | result |
| --- | --- | --- | --- |
| Two of any kind at once | 329 | 1 of 2 | **Not green within 100 s** of their end. Other work had its cores, and the last node was ready 10 s later. |
| The same, without that work | 3,236 | 5 of 35 | Held. One planted error was missed, since it was put into a 503. |
| Many short ones during swaps | 496 | 4 of 4 | Held |
| `trust` and `accept-loss` | 3,315 | 4 of 4 | Held |
| Old controllers' folders | 3,425 | | Held |

Each swap that failed met a node that was starting or gave no answer. It does not check scores, security, power cuts or relays.

## The cases

| what | commit | result |
| --- | --- | --- |
| The 95 cases of `5c2822c0`'s bugs | `74a6cc9b` | 94 right. Three of those could not judge on two shared cores, and were right on four. [The stalled restore's](../bugs/a-stalled-restore-wakes-and-ends-the-next-one-with-documents-missing.md) cannot judge since counts are refused during a restore, and its replacement is right. |
| The 49 older cases | `74a6cc9b` | All right |
| Data folders, backups and lists of all four releases | `74a6cc9b` | Whole |
| Four rolling upgrades from `5c2822c0` under load, with a reindex, a swap or a restore under way | `74a6cc9b` | Nothing lost. One expected a refusal, but its reindex had ended before the slow upgrade could cut it short. On free cores it was cut short, and refused. |
| The runbooks of backups, plain and secured | `dac385fe` | Held |

## The simulation

20,000 fresh seeds of each of the seven scales ran at `dac385fe`, from 7,000,000. [Three of `COLLECTIONS` failed](../bugs/a-receipt-keeps-its-time-across-a-join-with-an-unpurged-index.md), and no other.

After the last fix, 20,000 more of each scale ran, but only 10,000 of `COLLECTIONS` and none of `WIDE`. [Two failed](../bugs/two-seeds-of-the-simulation-fail.md).
