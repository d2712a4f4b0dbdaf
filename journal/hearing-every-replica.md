# Hearing every replica

## The problem

A write that got no acknowledgement can be on one replica alone. Six cases had one cause: something was decided because no such write was seen, by a majority, and the third replica then brought one. Five callers each asked in their own way.

**Before anything rests on the absence of a write, either the order makes that write lose, or all three replicas have been heard in a later view than its own.**

## The design

`Documents.levelAll` is the levelling of jobs, with no grace for the third replica. `EveryReplica` turns its failure into a 503 that names the node, after 8 s. It also fails while an override has left a copy out.

| caller | hears | unless |
| --- | --- | --- |
| `JoinCheck` | each side's members | the other side has no document |
| `RolloverHearings`, and `SpanningAlias` for a delete | an alias's former write index | that has been heard since the rollover |
| `CatchUp` | the target | the order is enough (below), which it is not between two lineages |
| `WholeUpdate`, `LateFieldSettlement`, `InheritedFields`, `NewFieldAliases` | the index | |

`Operation.endIfOutdated` keeps a paused coordinator from sending past it: a put whose stored value has been mapped, a copier's write once a catch-up has begun, and a put from before a rollover.

## Options

| option | result |
| --- | --- |
| Every swap hears the target | Built first, for all but a plain first swap. `JobsTest` swaps back with a node killed, which is what an operator needs most in an emergency. |
| The order, where it is enough | Chosen. A whole copy that is carried writes over each stranded copy with a later stamp, unless that has a number which the source lacks. `Copy.plain` records that none has. |
| A check writes deletion records | It cures one case of two, and a check is to change nothing. |
| The reindex hears the target, after an unfinished one | It needs no record, but a reindex could not be run again while its dead node is away. |
| Void a returning replica's writes | A replica cannot lower a version, so it would copy its shards afresh. |
| A join trusts an empty index | It would keep a first reindex available. But an empty index can have a stranded takedown, which then removes the source's document for good. |

## Wrong guesses

- *A replica that answers has shown all that it has.* It answered for what was durable. A write behind a stalled fsync could come to light afterwards, as reading showed and a mutant confirms. So it now answers once all that it has taken is in its log.
- *Any restore that has yet to write its takedowns must hold a successor back.* A staged one need not, as `RestoredTakedownsTest` showed.
- *The silent replicas are those of the last view.* A join renews its view every 3 s, so the 503 once named a sound node too.

## Costs and limits

- With all replicas up, each decision takes one more levelling. It was not timed.
- With one away, a first reindex, a move to an unrelated index, a restore that joins, a partial swap and a trade get 503 until it is back or replaced. After an explicit `_lineage`, a plain reindex and its swap go on.
- A lineage that an alias may leave only if it has no takedown (`requireNoTakedown`) is listed at one replica, which finds those that were acknowledged.
- The simulation runs no `CatchUp`, which blocks, so that caller is tested on real processes only.
