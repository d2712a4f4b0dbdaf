# An interrupted write was wrong about what it replaced

**Found by** the simulation: seeds 31002599 of `COLLECTIONS` and 31002691 of `SMALL`, at `84943d6a5`. A model that traced them found the third form by reading. In each form a write has been sent, its coordinator hears no reply, and the view ends.

| how it showed | cause |
| --- | --- |
| A plain put of a new id said `updated`, with no other write of that id. So did a delete say `not_found`. | The replicas had forgotten its claim, as they do 5 s into a later view. They then report a rival to be safe, and the coordinator took that for a real one. |
| So did a put with an external version, if its index took its first routing and a `GET` stored it again. | It gave up its claim at the routing, and so always answered as if in doubt. |
| Two puts of a new id both said `created`. The first had the higher external version and had reached one replica, and the other two had restarted. | It found its own version on top, and took that for proof. But its number had put it above the rival that overtook it. |

Three real nodes showed the first and the third, with `/_faults` and restarts.

**Fix.**

- A replica says whether its rival is only presumed (`Overtaken.presumed`). A plain write in doubt may say `updated` only if it has met another write. Otherwise it stores itself again under a reader's ballot (`Proposer.regainCredit`). A rival that a majority has stored would show in that round, and any other is overtaken by it.
- A versioned write that finds itself decided is sent once more, to hear what the replicas recall (`Claimant.beginsToInquire`). It keeps its credit if two that have not restarted deny any rival. One that has come by a move since does not count: we first let it, and a script showed two `created` again. That holds across a first routing too, and replaces the answer in doubt.
- A reader who stores a write again no longer counts as its rival, or as a version that covers it.

**Options that failed.** We tried to let a replica vouch for a forgotten write that is still its head. The rival would pass the same test when it was sent again, so both would say `created`. A plain 500 would be true, but gives up an answer that two more rounds can find.

**Tests.** `InterruptedWritesTest`, in which each form failed first. The mutants `presumed-rival-is-believed`, `versioned-write-asks-for-no-rival` and `reader-is-a-rival-of-what-it-stores` have yet to be run.

**Cost.** None for a write that is settled in its own view and has no rival. An interrupted one takes up to three more rounds. Two answers that were sometimes wrong are now a 500: that of a plain write that runs out of time meanwhile, and that of a versioned one whose claim two replicas have lost.
