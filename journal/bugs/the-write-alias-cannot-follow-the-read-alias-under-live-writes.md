# The write alias cannot follow the read alias under live writes

**Found by** a tester, a model. Its case has the same name.

**How it showed.** One alias was swapped while clients wrote through a second. The second's move then got 400 "written in both", even once the writes had stopped. The refusal offered `catch_up=false`, and did not say that this loses writes.

**Cause.** A write that is under way at the first swap is carried over in the swap's view. [A noop](a-swap-undoes-a-noop.md) through the first alias leaves the same: a copy's write id, under a ballot of that view. So `mayBeLaterNoop` in `Comparison` refused both.

| attempt | result |
| --- | --- |
| Exempt what the source supplied | The case passed twice of two, but `aSecondAliasUndoesNoNoopThroughTheFirst` failed. Undone, since that loses an acknowledged noop. |
| Exempt versions with no ballot | By the code, every carried write has one. Only the model's have none. |
| Put the carrier's view in the write id | By the code, a noop in that view keeps the id. |

**Fix.** A copy's own ballots have a unique number that differs from its write id in one bit. A version has room for both already. A read that stores it again keeps that mark, and a noop does not, so `Version.isMereCopy` tells the two apart. Whatever is unmarked, as older data is, counts as a possible noop. Marking the noop instead would have made older data and nodes err on the unsafe side.

That also closes a gap, found by reading: a noop passed for none if the catch-up's own read stored it again.

Every refusal that offers `catch_up=false` now names the safe way first, and says what the option loses.

**Cost.** None in space or messages.

**Tests.** `SwapsTest.aWriteAliasFollowsTheReadAliasUnderLiveWrites` and the one after it, and `StoredAgainTest.aSecondAliasFollowsThoughAWriteWasCarriedAsTheFirstMoved` and the two before it.
