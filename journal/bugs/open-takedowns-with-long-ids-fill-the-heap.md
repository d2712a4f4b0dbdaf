# Open takedowns with long ids could fill a small heap

**Found by** a model, by reading the code. It was not run on real processes.

**How it would show.** A node keeps the ids of up to 200,000 takedowns whose receipts do not yet say `erased`. With ids of 512 bytes that is over 100 MB, and not the 20 MB that was planned.

**Cause.** The limit counted ids and not their size.

**Fix.** A shard's list also ends once its ids have 48 characters for each that it may name. The rest wait for the next pass, as they do past the count.

**Cost.** With long ids, a backlog of receipts takes more passes.

**Test.** `OpenTakedownsTest`.
