# Two puts said `created` after a disk was lost (fixed)

**Found by** `OVERRIDE` seeds 701022 and 701927, as `EXISTENCE_CHANGES_ONCE`. Neither needed an override. No release has this code.

1. A put of a new id is stored on A and B, which name no rival. C is not yet marked.
2. B comes back empty, and recovers from C. That is right, since nothing was acknowledged. A is away.
3. A second put finds no document at B and C, and says `created`.
4. The first is sent again in the new view. It is told of the second, but had earned its credit in step 1, and says `created` too.

**The kind.** A reply of an ended view may be from a disk that was since wiped. Such replies settled nothing, but still gave credit.

| fix | result |
| --- | --- |
| They give no credit. | `SMALL` seed 800756 then gave a 500 with one bad node. The two sound replicas had seen so many writes of the id that they no longer recalled the claim. |
| They count if both nodes still have their boot numbers. | Not built. A copy can be found damaged without a restart. |
| **A witness's word stands if it also helps to settle the write, and has served since the claim.** | Chosen |

**Tests.** `OvertakenWritesTest#aPutThatIsLostBeforeItIsSettledDoesNotKeepItsCreation` failed before. `aCreationKeepsItsCreditThoughTheThirdReplicaRestartsBeforeItIsSettled` tells the story of the first row.
