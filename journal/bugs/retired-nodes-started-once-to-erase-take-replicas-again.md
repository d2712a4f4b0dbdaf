# Retired nodes that were started once took replicas again

Found by the tester of the operator's tools, a model.

**How it showed.** Two drained nodes were started so that receipts could say `erased`, as the manual
advises. They took their share, and stopping them again made health red.

**Cause.** A drained node leaves the list after `repair-after-seconds`, and was then registered as new.

**Fix.** The leader drains it again in the entry that registers it, if it is a former holder or comes
with a folder of this cluster. The review proposed to keep it listed instead. That would not help nodes
that an earlier release has already forgotten, and a lost one would hold the feature version back.

**Cost.** To use such a node again, run `drain --cancel`.

**Tests.** `OperatorTest.aDrainedNodeThatHasLeftTheListComesBackDrained` and
`theNameOfADrainedNodeWhoseDiskIsWipedIsFreeAgain`.
