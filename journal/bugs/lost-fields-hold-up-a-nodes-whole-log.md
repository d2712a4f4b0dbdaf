# Lost fields held up a node's whole log

It took `override accept-loss`, and lost no document.

**Found by** a tester, a model, on three nodes. One was stopped, and a put added a field. The other two were killed, and lost their controllers' logs. After the override both stayed at
"replaying its log", and no shard of any index served. Adding the field again made the cluster green, and a search found the document by it.

**Cause.** A put only counts the fields that index it. A store kept their definitions at its next commit, so until then only the controllers had them.
`Preparer` refuses a put that is ahead of the mapping, and all of a node's indices share one log.

**Fix.** A store writes its manifest, and flushes nothing, before it indexes the first put after its mapping has grown. So each replica that acknowledged a put has its fields.
A node whose mapping continues the controllers' gives it back to them (`LostFieldsReporter`), and its peers learn it from there.

**Rejected.** Indexing the put by the fields that are left. A replica that had committed would then answer differently from one that had not.

Writing the definitions to the log would have been a new kind of frame and a new question between peers, and the controllers would still have lacked them.

**What that left.** A put that was logged and indexed nowhere when the controllers lost their logs, and so was never acknowledged, still held up the log.
So the manifest is now written before the put is *logged* (`PutScreen`), and a node declines a put whose fields it has not heard of, from a peer too. Any log that has a put then lies beside its fields.
The put waits for the same write as before, only earlier. Dropping it at the replay was rejected: a node cannot tell lost fields from those that it has yet to hear of.

**Tests.** `IndexRouterTest.aPutIsReplayedAfterTheControllersHaveLostItsFields` and `PutScreenTest.aPutPassesOnlyOnceItsFieldsAreSaved`.
