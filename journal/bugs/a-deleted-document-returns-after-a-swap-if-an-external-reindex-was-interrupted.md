# A deleted document returns after a swap, if an external reindex was interrupted

**Found by** a tester, a model. Case: `a-deleted-document-returns-after-a-swap-if-an-external-reindex-was-interrupted`.

**How it showed.** A reindex with `version_type=external` left a copy on a node that died. The document was deleted and the alias swapped. The document came back with the node.

**Cause.** The stranded copy had a number that the source lacks, and so outranked the carried delete.

**Fix.** `Copy.plain` records that no reindex along an edge made up numbers. Without it the swap passes [the gate](../hearing-every-replica.md).

**Test.** `AbsentReplicaTest`.

**Cost.** Such a swap gets 503 while a replica of the copy is away, as does that of a copy begun before the upgrade.
