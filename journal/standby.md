# Takedowns at a second site

## The problem

A takedown left its site only when somebody exported the whole list. In a drill the site was lost 18 s after an export. The restored cluster was green, lacked 35 acknowledged takedowns, and served 17 of those documents.

## The design

A *standby* is one more member of a lineage, in another cluster. Each step is one that the lineages had already:

| a lineage's member | its standby |
| --- | --- |
| `LineageDocuments` gives it a takedown before the answer. | The same, over HTTPS. |
| Adding one begins a view, so no coordinator can overlook it. | The same. |
| `LineageSettlement` copies the earlier takedowns to it. | `StandbySupply` does so [afterwards](coverage.md), if any member is in `Standby.uncopied`. |
| `TakedownFinisher` sends again what is not erased. | The same. |
| A receipt says `erased` only once every member has the takedown. | The same, which is what lets the sweep pass over erased ones. |

So there is no queue and no cursor. The open takedowns are the queue, and they are as durable as the takedowns themselves.

The second site keeps them in an ordinary index, with a lineage of its own. Its ledger has a `HeldStandby`, which says whose they are and of which lineage, whether the earlier ones have all come, and whether the link has been ended.

## Where a standby differs from a member

- **Reads and refusals do not wait for it.** A `GET` shows a takedown only once every member has it. With the standby in that rule, a broken link would turn every 404 and 410 of a recent takedown into a 503, and stop `receipts` just when it is the only way off site. So only a takedown's own 200 promises the second site. A receipt that is not there yet says `"offsite": false`.
- **Nor do creations, deletions and moves of aliases.** A settlement that copied everything again would make each rollover depend on the link. What the standby lacks of a covered member is open, stays open as it is copied, and is swept. Only a join that brings takedowns of its own waits.
- **A lineage with a standby never ends.** It gets a keeper even with no takedown. Otherwise an index that is deleted and created again would silently have no standby, while the second site's list still fitted its backups.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When to send | After the local majority | Side by side would save the local write's few milliseconds. But the second site would get takedowns that are then refused here, and other receipts than those that stand. |
| Where the link's key is | In the ledger, with the scope `takedown` | A file on each coordinator must be handed out, and one that lacks it fails takedowns. Whoever has a node can take down here, and so there. No backup has the ledger. Signing with the cluster's key needs no secret, but a route that takes strangers' bodies, and cannot be revoked. |
| One index for each link | Yes | A shared name would let a drill's cluster, or a stranger with an index of the same name, pour takedowns into the real list. |
| How a stale standby is known | `remove` tells the second site first | A stored time of the last contact costs an entry in its log every few seconds, and would refuse a good list when the site is lost just after a backup. |
| A first site that was only cut off | `standby fence`, a step of the recovery | Fencing inside `restore` would make every drill break the real takedowns. |
| The client | `clients/java`, which hedges between coordinators | The JDK's has no failover. |

## Figures

All on one machine, with both sites and the client on four shared cores.

| what | result |
| --- | --- |
| 20 kills of the whole first site, with 300 takedowns offered a second | None of the acknowledged was served after the restore. 9 runs acknowledged over 280 a second, and 11 ran cold or beside a build, at 23 to 214. |
| A takedown's median at 300 a second, over a round trip of 50 ms | 92 to 119 ms, against 3 to 5 with no standby. The p99 was 149 to 191. That was with 8 requests out at once, which that rate fills, so there are now 16. |
| 20 more, by `perf/scripts/site-loss`, over a round trip of 50 ms | All acknowledged 297 to 322 a second in their last 5 s. None of the 50,909 acknowledged was served, and no other document was lost. |
| A takedown's median at that rate, after 50 s of it | 88 ms, against 7 with no standby. So it adds 81, where two round trips and 20 ms are 120. The p99 was 322, against 33. |
| The same over a round trip of 2 ms | 314 ms against 13, while other programs and the host took over half of the cores. So the 20 ms have not been shown by themselves. |
| Again over 2 ms, on four cores that nothing else used | 88 ms against 3.4, and 32 of 38,499 got the 500 of a late standby. **The target of 24 ms is missed.** The added time is the same as over 50 ms, so it is not the link's. Six nodes and the load shared those cores. |
| Simulated drills, with cuts, pauses and old disks | None of 10,000 lost a promised takedown: `StandbyDrillsTest` with `-Dseed=1000 -Dseeds=10000` on `3615f2b4`, in 28 minutes of CPU. |
| `StandbyDrillsTest` without one rule | It fails without the sweep, the copy at a join, the wait before `erased`, the wait before `whole`, or the look at the fence after a write. |

Six new JVMs fill four cores, and their compilers take two fifths of that. So a first site needs 1 to 11 s to hold the rate, and has a median of 170 to 470 ms then. In three drills, 2 to 33 takedowns got the 500 of a standby that is late. The earlier drills did not wait for the rate, and this script does.

## The link's key

After a drill's load it was in the controllers' logs and the data nodes' catalog files, which other users cannot read. It was in no log, backup or answer of 21 routes, nor in the errors for four malformed links. To take it out of the ledger, every coordinator would need a file, or a secret to unseal it with, and nodes share none outside the ledger.

## Wrong guesses

- The first random test passed without the sweep, and without the wait before `erased`, since each sends what the other leaves. It now also breaks the link while a replica is away, and for longer than erasure takes.
- The second site's index first had the first lineage's identity. A restore there joins every lineage that has the backup's, so it joined a drill cluster's standby too, whose takedowns then removed real documents for good. Now the marks are only in `HeldStandby`, and a restore joins the one standby whose list it reads, by that index's own mark. Leaving other clusters' standbys out of the join would not have done: a removed or deleted one keeps its lineage.
- Each takedown first had a request of its own. The slow runs above are of that design. The likely cause was a flood of TLS connections, so `StandbyOutbox` bounds the requests. Its gain has not been measured.

## Limits

Each coordinator's sweep sends every open takedown once more, as in any lineage of several members.
