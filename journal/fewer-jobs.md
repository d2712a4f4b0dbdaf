# Ask fewer nodes for each search

**The problem.** With three copysets a node, a search of 27 nodes can be covered by 9. Each further node costs a job's fixed part, which was 75 µs beside 43 for each copyset. The router reached about 19: it gave 2 ms of credit for sharing a message, and then counted the work already in that message as backlog, which was more. A message was also full long before it held a beat's searches.

Simulated with the real askers: 27 leaves of 8 cores that differ twofold, 10 coordinators, a beat of 10 ms, slow shards and a pause every 2 s. Each row is one seed of 4 s at 30,000 a second, which is just past what they can serve. **Misses differ by half a point by chance,** so only the other columns decide.

| credit for sharing | first jobs a search | leaves busy | messages a second | missed |
| --- | --- | --- | --- | --- |
| 2 ms, as before | 19.0 | 88% | 71,600 | 0.96% |
| 12 ms | 16.9 | 85% | 65,400 | 0.66% |
| 12 ms, and a message holds a beat's work | 15.3 | 83% | 59,800 | 0.27% |
| 30 ms | 13.8 | 80% | 55,500 | 0.96% |
| 30 ms, less 8 for each copyset of the node that is yet to be routed | 13.5 | 80% | 54,200 | 0.48% |
| 60 ms, less 20 | 12.9 | 79% | 51,400 | 1.10% |

The last three also let a slow peer have larger messages. We kept 25 less 8. In two seeds with a larger fixed part, it took the leaves from 86 and 80% busy to 83 and 76% against the third row, and missed 2.2 and 0.01% against 2.5 and 0.003%. More credit than that unbalances uneven machines.

It applies only where a job on one copyset takes under 0.6 ms. With dearer shards there is little to share, and it made `OverloadTest` and `DeadlineUnderFaultsTest` fail.

## What gained nothing

- **Quicker second hedges.** Judging a hedge after 4 ms, and sending each second one to both other replicas, added 4% to the hedges, and missed 0.79% against 0.66%.
- **More of the budget kept for slow shards** was tried only together with other changes, and left out.

## Not built

A price for each peer, in place of its wait, backlog and turns. The leaves are 83 to 88% busy when misses begin, with a tenth of their time stolen, so balance has little left to give. The nine hedge jobs of a search are the larger cost. No two nodes share two copysets, so one node's slow shards cannot be hedged together.
