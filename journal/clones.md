# Telling a cluster from its clone

## The problem

[The record of the controllers' folders](coverage.md#a-copy-of-the-folders) left three holes, each shown on real processes:

1. A clone of whole disks has the same paths, addresses and inodes. Its takedown reached the real standby.
2. So did that of a copy of 0.6's folders, which have no such record.
3. A copy that knew itself still exported lists and backups as the original. Its list replaced the real one, and a restore took it.

## Batons

A cluster and each standby keep agreeing on a new random token. The cluster draws one in its ledger, every 2 s, but only once the standby durably holds the last. The standby takes it only if it holds the one before. So the standby always holds one of the cluster's last two tokens, and a clone's are soon older.

A process sends a standby nothing until it has once found that its tokens fit. All of a clone's processes are new. If the tokens do not fit after a confirmed read at both sites, the standby is suspended in the ledger. `standby add --to` goes on from whatever the standby holds, and the other side is then suspended in turn.

The earlier journal dismissed tokens, since a fork does not say which side is real. It does say which went on first, and the original has been running all the while that its clone was made and started.

| not chosen | why |
| --- | --- |
| To suspend after every full stop | It is whole, but after a power cut takedowns would fail until an operator came. |
| The machine's own ids | A pod's change at each start, and only root may read the firmware's. |
| A new token only at each start | A snapshot of running machines has the current one. |
| A token in each takedown | One that is in flight while the token changes would fail, and takedowns would need the controllers. |
| To compare the two sites' takedowns | It shows nothing if the original has made none since. |
| Tokens in the catalog | Every data node writes that to disk at each change. |

**Cost.** One entry every 2 s in each site's log for each standby, and five a second at most. A second request with each greeting. A coordinator's first takedown may wait one more round trip. One that starts while its controllers are away may not know the latest token, and its takedowns then get 500. After `accept-loss` from an old copy of the controllers, or if the second site's disks are all put back, the standby is suspended until `standby add --to`, which also gives it every takedown again.

## No whole fix exists

Stop a cluster, clone its disks, and start one of the two sets at the same addresses. Its bytes, its surroundings and all that the standby has heard are the same, whichever set it is. So any rule that lets a cluster go on after a full stop lets that clone go on too. The same holds if the original cannot reach the standby from the cloning on. Such a clone takes the baton, and the original is suspended when it is back, so its operator at least learns that the standby has heard from another.

## Folders of 0.6

If the original and its standby have been upgraded, the baton shows the copy. Otherwise only the files' times can: in a copy, nothing of the controller's log was written over a second after its folder was born (`CopiedFiles`). The first start of this release notes that in `DATA/copied`. It counts only for a standby that 0.6 added, and one controller that has stayed speaks for the others, as before. Until the upgrade has ended the ledger cannot record it, so such a node itself sends nothing meanwhile.

It misses a copy on a file system with no birth times, one that keeps no times and takes over a second, and one that 0.6 has run on again. A coordinator that is no controller still sends until all nodes of the copy have started.

## The mark of a copy

`Branch` keeps the same record of folders for the whole cluster, with or without a standby. A copy gets a mark of its own, which is in the origin of its lists and backups, and outlasts the removal of a suspended standby. `receipts` lets no marked list replace one with another mark, and `restore` wants `--list-of-successor` for a list and a backup whose marks differ, or for a marked backup and a standby.

Nothing tells a drill from a cluster that was moved, so the mark never expires, and no new command is needed to clear it: a moved cluster starts a new file once, and its lists and backups then agree again. `standby add --to` clears it, since that is the operator's word already.

The files' times are not used here. Many users upgrade by copying the folders, and with no standby nothing irreversible is at stake.
