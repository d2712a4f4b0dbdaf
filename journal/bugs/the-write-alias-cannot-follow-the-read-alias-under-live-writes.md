# The write alias cannot follow the read alias under live writes

**Open.** Found by a tester, a model. Its case has the same name.

**How it showed.** One alias was swapped while clients wrote through a second. The second's move then got 400 "written in both", even once the writes had stopped. Nothing is lost unless `catch_up=false` is added. Moving both in one request works.

**Cause.** A write that is under way at the first swap is carried over in the swap's view. [A noop](a-swap-undoes-a-noop.md) through the first alias leaves the same: a copy's write id, under a ballot of that view. So `mayBeLaterNoop` in `Comparison` refuses both.

| attempt | result |
| --- | --- |
| Exempt what the source supplied | The case passed twice of two, but `aSecondAliasUndoesNoNoopThroughTheFirst` failed. Undone, since that loses an acknowledged noop. |
| Exempt versions with no ballot | By the code, every carried write has one. Only the model's have none. |
| Put the carrier's view in the write id | By the code, a noop in that view keeps the id. |

**Not tried.** A mark on a copy's ballot that storing it again erases. That changes `Proposer` and what is stored.

**Test.** `StoredAgainTest.aSecondAliasFollowsThoughAWriteWasCarriedAsTheFirstMoved`, a `@KnownBug`.
