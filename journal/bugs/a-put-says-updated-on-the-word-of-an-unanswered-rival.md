# A put says `updated` on the word of an unanswered rival (the oracle's bug, fixed)

**Found by** `COLLECTIONS` seed 69000275, as `LINEARIZABLE_GET`, among 500 fresh seeds.

**How it showed.** A put read that its id was absent, and was cut off for a second. It was then answered `updated`, and the oracle knew of no live version that it could have replaced.

**Cause.** The answer was right. A second put had overtaken it, and two replicas had accepted that one with no rival, so it was about to be told `created`. A takedown, not yet answered, had come before both, so `PutScreen` kept both out of the stores. `History` learns of a version only from a store or an answer.

**Can a rival that was only sent come to nothing?** It can be lost with a disk or a coordinator, but it is never refused. Its client gets a 500 or no answer, and so it may have taken effect, just before the put that replaced it.

**Fix.** The oracle lets a put say `updated` if an overlapping put of another request has been sent to a replica. In return it now fails any put that is refused after it was sent, even if no store ever had it. `ExistenceCount` still holds the two to one `created`.

**Test.** `UnseenRivalTest` failed the old oracle in the same way, and shows the rival's `created`.
