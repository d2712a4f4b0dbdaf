# Two swaps at once both succeed, and leave the alias on two indices

**Found by** a tester, a model. Case: `two-swaps-at-once-both-succeed-and-leave-the-alias-on-two-indices`.

**How it showed.** Two moves with `must_exist`, or from `*`, both got 200.

**Cause.** Both were resolved at their start, and the controllers took a removal that removed nothing.

**Fix.** The `Rename` carries the aliases that it rested on (`NamesSeen`). The controllers reject it if they have changed, and the request is read again.

**Test.** `NamesSeenTest.theLaterOfTwoMovesDoesNotAddItsIndexBesideTheOther`.

**Cost.** The loser gets 500 if it had joined lineages already.
