# What a list, a backup or a standby covers

## The problem

Testers, all models, showed twelve ways in which an export or a standby was not what it said. Five had one cause. A join or a restore's binding gave a lineage its marks at once, and their takedowns later, and every export copied the marks. One signed list had 0 of 100,010 receipts. Two more came from a settlement whose last steps needed the link.

## The rule

Nothing names a mark before it has that mark's takedowns.

| who | how |
| --- | --- |
| A lineage | A restore's marks are `lacking` in its `LineageIdentity` until the takedowns are in place. That survives joins, and the deletion of the half-restored index. |
| A list | Its first page waits for the settlement, or gets 503. Its chain carries a digest of the marks, and a later page gets 409 if they have changed. `receipts` then begins again. |
| A look-up under a deleted name | It says "not found" only in a settled lineage. |
| A backup | `origin.sharing` has the marks that were settled before any shard was read. A list or a standby must have one of those. The others are `lacking` in the restored index, unless the list has them. |
| A standby | It is told of covered marks only, and only while nothing is uncopied. `GET /_standby` answers only from a confirmed state. |

## Options

These were weighed by reading, and only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| A list of an unsettled lineage | 503 | Reading every member needs a merge of cursors over unlike shard counts. A list with only the index's own mark is true, but the restore that refuses it advises `--list-of`, which would then revive documents. |
| Where a dead restore is on record | In the identity | Asking `mayLackTakedowns` in the greeting, as the review proposed, forgets the gap once the index is deleted. |
| What a standby must have of a backup | Any mark that it began with | Only the index's own mark: a copy that was made while the link was down would fit no standby, though that has all its takedowns. |
| Whether a joined index brings takedowns | Any has a stamp from before the join's view | Whether a covered member lacks it: sweeps and reads spread open takedowns within milliseconds, and a second settlement sees the first one's copies. A look before the join is forgotten when the request is sent again. |
| Parts that each read a standby | One that meets a later list reads again, and binds with that one's time | The time of the fence does nothing for a drill. Reading again under a new time lets the parts overtake each other for ever. |

## The standby no longer holds up the settlement

`LineageSettlement` ends at this site, and `StandbySupply` then sends everything from one member. So deleted members are dropped, and erased, while the link is down. A request waits for the standby only if one of its own indices is in `Standby.joined`. During an upgrade from 0.6 the settlement supplies the standby itself, since those controllers take that for granted.

A join that really brings takedowns now sends all of the lineage's, and not just the newcomer's. Such joins are rare, and one source is simpler than tracking members that have been dropped.

## A copy of the folders

The standby cannot tell a copy from the original, since both have the same key and the same past. A history of random tokens would show a fork, but not which side is real, so any drill would spoil the standby for both. Comparing the two lists finds the harm only after it is done. So the copy must know itself: each controller reports its folder's number, and a digest of its address, path and inode (`ControllerFolders`). The same number in another place suspends the link, until a controller that has not moved speaks.

That does not show a clone of whole disks, or a copy of 0.6's folders. [Tokens were added after all](clones.md). A takedown in the instant before the first controller of a copy has reported may pass.
