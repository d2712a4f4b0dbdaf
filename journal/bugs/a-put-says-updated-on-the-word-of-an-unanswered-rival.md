# A put says `updated` on the word of an unanswered rival (open)

**Found by** `COLLECTIONS` seed 69000275, as `LINEARIZABLE_GET`, among 500 fresh seeds. It replays.

**What happens.** A put reads that its id is absent, and is then cut off for over a second, through many views. The replicas that at last store it report a rival that was sent (`rival=SENT`), and it is answered `updated`. The oracle knows of no live version that it could have replaced. Another put and two takedowns of the id were under way, none of them answered, and were sent to the same replicas 6 ms before the answer.

**Undecided.** If that other put counts as stored first, the answer is right, and `History` is wrong to admit only what has become searchable. If a rival that was only sent can come to nothing, the answer is wrong. Nothing in the trace shows a lost write.

**Not fixed,** and it has no scripted test yet.
