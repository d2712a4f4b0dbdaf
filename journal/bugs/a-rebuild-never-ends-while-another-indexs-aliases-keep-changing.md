# A rebuild never ends while another index's aliases keep changing

**Found by** an outside tester, a model (case `a-rebuild-never-ends-while-another-indexs-aliases-keep-changing`). With an alias added every 2 s, an empty node threw its copy away 28 times in 75 s.

**Cause.** Indices on the same nodes share a view. Each change renewed it, which closed the duty of recovering or moving in, and with it the unfinished files.

**Fix.** If the new view has the same processes in the same roles, the copy goes on and asks in the new view (`CarriedCopies`). It proves nothing. The new view's duty begins after it, and only follows the log from where the copy stood.

Renewing only the changed index's shards was rejected. It changes how old commands replay, splits the groups, and does not help an index whose own fields keep growing.

**Test.** `SeveralSendersTest.theCopyEndsThoughTheViewIsRenewedAfterEveryPiece`.

**Left.** The last step, a few round trips and a command, must still fit in one view.
