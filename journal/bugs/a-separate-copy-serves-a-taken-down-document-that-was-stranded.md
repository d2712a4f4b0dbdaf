# A separate copy serves a taken-down document that was stranded

**Fixed. Found by** a reviewer, a model, as a lead. The case has this file's name.

**How it showed.** A reindex with `lineage=separate` died with the one replica that had a batch. A document of that was taken down in the source. The reindex was run again, and the alias was swapped with `lineage=separate`. When the replica came back, the alias showed the document.

**Cause.** A plain swap hears no absent replica, since it writes over whatever that may have. For a takedown of another lineage it writes nothing where it sees no document.

**Fix.** A swap between two lineages hears every replica of the target (`CatchUp.outranksStrandedWrites`).

**Test.** `AbsentReplicaTest`, with the alias `apart`.

**Cost.** Such a swap gets 503 while a replica of the copy is away.
