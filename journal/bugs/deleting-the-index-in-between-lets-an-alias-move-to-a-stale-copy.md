# Deleting the index in between lets an alias move to a stale copy

**Found by** an outside tester, a model. Its case is `deleting-the-index-in-between-lets-an-alias-move-to-a-stale-copy`.

An alias moved to a copy of a deleted copy, and later writes were gone.

**Cause.** Kinship was traced through listed indices.

**Fix.** A family is a number, which no deletion changes. See [the record of copies](../record-of-copies.md).

**Test.** `RandomOperatorTest`.
