# Receipts wait for a folder that a node has replaced

**The problem.** The manual replaces a lost controller by starting a new machine under its name, with an empty folder. The record of former holders went by names. So the new machine erased its own copy, and receipts said `erased` while the lost machine's disk had the text. An operator's drill saw it once. Any data node that is given a new disk under its old name does the same, and a StatefulSet always keeps the name.

| option | why not, or why |
| --- | --- |
| Say that swapped disks are the operator's | That was the manual. A signed receipt was then false by following it. |
| Wait only for controllers, as first proposed | Leaves the same fault for data nodes. |
| Wait only if the address, path or device changed | A new machine may have all three of the old one's. A moved folder and a deleted one look alike. |
| Infer a new folder from a start with an empty log | A damaged log looks the same, and a node without the data role never starts a log. |
| **Give each folder a random number, and wait after any change** | Chosen. One rule, with no guess. |

A node names its folder in `Boot` and in `Purged`, the two commands by which it tells of its disk. On a change, all that it holds or has yet to clear goes on record as `replaced`, until `override wiped`.

- **An old folder that returns clears nothing.** We first meant to keep a record for each folder. But the folder in between then needs the operator's word anyway, so one record for each node is enough. A late command can then only add a wait.
- **Health stays green,** with a warning, and the receipt names the node under `unreached`. The manual has operators wait for green between replacements, and an overdue erasure would have stopped such a rollout.
- **Earlier releases' folders** all have the number 1, so the first replacement after an upgrade is noticed although no start has named the old folder.
- **An accepted loss** begins the record of holders anew, but keeps this part, which no node could declare again.

**What it costs.** Whoever wipes a folder in place must now say so. Two needless waits remain, each ended by the same command: a node that joins during an upgrade from feature version 7, at its next start, and a retired node's name that is used again and given a move before its first start.

**Tests.** `FormerHoldersTest` holds 500 random sequences to a model of every folder's text. `ErasureTest` replaces a real controller.
