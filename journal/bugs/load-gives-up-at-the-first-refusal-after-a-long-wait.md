# `load` gave up at the first refusal after a long wait

Case: `load-gives-up-at-the-first-refusal-after-a-long-wait`. Found by the tester of the clients, a model.

**How it showed.** A coordinator was paused for 80 s. The bulks that had waited got 429, and `load` exited without sending one again.

**Cause.** Its minute of patience began before the first try. [`takedown` had the same mistake](takedown-file-gives-up-for-good-after-one-coordinator-hangs.md), and was mended alone.

**Fix.** `Patience` counts from the first failure, for every command.

**Cost.** A command that does give up may do so later by the length of its first try.

**Test.** `PatienceTest`.
