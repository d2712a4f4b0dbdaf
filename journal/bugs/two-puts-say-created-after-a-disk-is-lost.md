# Two puts say `created` after a disk is lost (fixed)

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
| The same, but it is enough that the one has not restarted. | Wrong in a rare case. The replica that cleared the second put names it as a rival, unless it has restarted *again* or left its seat. If it then settled the first put together with A, both said `created`. No seed reached this. |
| A seat records the view in which it was last rebuilt. | Not built. It changes the controllers' log, and an old disk that nobody noticed would pass for a plain restart. |
| **The word of two stands if two unbroken replicas deny a rival.** | Chosen |

## The rule

It does not try to tell a rebuilt copy from a plain restart. It needs only two replicas that have had neither, and with one bad node there are two.

A *break* is a view in which a seat recovers, other than by a move. Nothing else can lose a write that two replicas have stored, since a newcomer copies from two of the three old members. A replica is *unbroken* since the last break that it knew of when it began to serve (`Tenure`). It says so in `Reply.Stored.unbroken`, only of a write from an earlier view, so other replies gain no byte.

- An unbroken witness has kept the write, and so has cleared no rival. Any other unbroken replica would name one that it had cleared. A rival needs two replicas, so two denials leave none.
- A newcomer would be of no use if it counted only from its own first view. So the old members tell it the last break that they know of, in their answers to its `Hello`. The replica that recovered and its source both saw that break, and it hears from one of them. One that has since restarted names its own later break.
- If the first two replies hold only one unbroken replica, a live third gets up to a second before it is marked.

**The price.** With fewer than two denials the write claims nothing if it is found replaced: it says `updated`, or gets 500 if a delete replaced it. That takes two bad nodes, or a restart *and* a move while the one write is held up. The rule before gave credit there, and was not always right.

**Tests.** In `OvertakenWritesTest`, `aPutThatIsLostBeforeItIsSettledDoesNotKeepItsCreation` and the three whose names start with `nor` have the wrong answers. The three that start with `aCreation` have the credit that must be kept. The mutants are `unsettled-write-keeps-its-credit`, `rebuilt-replica-passes-for-unbroken` and `newcomer-learns-of-no-break`.
