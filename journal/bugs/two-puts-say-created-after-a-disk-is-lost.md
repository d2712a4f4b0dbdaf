# Two puts say `created` after a disk is lost (fixed, but for one case)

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
| A witness's word stands only if it also helps to settle the write, and has served since the claim. | Safe, but 6 of 20,000 seeds gave a 500 with one bad node. A witness had restarted, or lost its seat in a move. |
| The word of two stands if one of them so helps, and no other replica then names a rival. | 3 of 20,000 seeds of `CONDITIONS` gave a 500. A later ballot had kept both from showing that they remembered. |
| **The same, but it is enough that the one has not restarted.** | Chosen |

## What is open

The replica that cleared the second put names it as a rival, unless it has restarted *again*. So both still say `created` if all this happens while the first put is held up: a disk that has it is lost, its other holder is cut off, the second put is stored, one of its replicas restarts, and the other is too slow to answer the first. The right document is kept. No seed has reached this.

The coordinator cannot tell this from a plain restart of a witness. Either would need a 500, or a seat would have to record the view in which it was last rebuilt, which changes the controllers' log.

**Tests.** `OvertakenWritesTest#aPutThatIsLostBeforeItIsSettledDoesNotKeepItsCreation` failed before. `aCreationKeepsItsCreditThoughTheThirdReplicaRestartsBeforeItIsSettled` tells the story of the first row, and `norIfItIsThenSettledByOneOfThemAndTheReplicaThatKeptIt` the open case.
