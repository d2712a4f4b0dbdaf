# A put from before a rollover shows after a delete through the alias

**Found by** a developer, a model, by reading the code. The case has this file's name.

**How it showed.** A put got 500, and was on one replica alone, which went away. The alias rolled over, and a delete through it was answered. The replica came back, and the alias showed the document.

**Cause.** The delete read the former write index from a majority, and wrote only to the new one. So nothing outranked the stranded put.

**Fix.** A rollover notes its view in the former write index (`Alias.writtenUntil`). `RolloverHearings` then [hears every replica](../hearing-every-replica.md) of it, and has the note cleared. While the note stands, a delete through the alias hears them itself.

| option | against it |
| --- | --- |
| Refuse the rollover while a replica is away | It stops a nightly job, and a put could still be stranded between the hearing and the rollover. |
| Hear every replica at each delete, or once for each coordinator | Any absent node would stop the deletes, however long ago the rollover was. |
| Write a deletion record to the former index too | It loses to a stranded put with an external version, and counts as a client's write in a copy or a restore. |

**Tests.** `AbsentReplicaTest`, and `CatalogTransitionTest.aFormerWriteIndexAwaitsAHearingInAViewSinceItsRollover`.

**Cost.** Deletes through the alias get 503 while a replica has been away since the rollover. The rollover then takes a second longer. Puts and takedowns do not wait.
