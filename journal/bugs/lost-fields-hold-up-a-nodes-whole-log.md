# Lost fields hold up a node's whole log

**Open.** It takes `override accept-loss`, and loses no document.

**Found by** a tester, a model, on three nodes. One was stopped, and a put added a field. The other two were killed, and lost their controllers' logs. After the override both stayed at
"replaying its log", and no shard of any index served. Adding the field again made the cluster green, and a search found the document by it.

**Cause.** A put only counts the fields that index it. A store keeps their definitions at its next commit, so until then only the controllers have them.
`Preparer` refuses a put that is ahead of the mapping, and all of a node's indices share one log.

**So far.** Health names the index, the number of fields and the remedy.

**Rejected.** Indexing the put by the fields that are left. A replica that had committed would then answer differently from one that had not.

**A fix** would write the definitions to the log before the first put that needs them, and let a replica ask its peers for them.

**Test.** `IndexRouterTest.aPutIsReplayedAfterTheControllersHaveLostItsFields`.
