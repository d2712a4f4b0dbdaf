# After two restores, an alias went back to the first index and lost writes

**Found by** the tester of [the rule on moves back](a-backup-of-an-index-that-a-restored-copy-replaced-passes-for-current.md), a model. The case has this file's name.

**How it showed.** An alias went to a restored index, and then to a restored copy of that. The move back to the first index got a 200.

**Cause.** `Originals` follows one restore.

**Fix.** A name also does not go back from a restored index's family to any earlier holder in its lineage. Following the chain would not be enough, since a link is forgotten when its index is deleted.

**Cost.** An alias that flips between a restored index and an unrelated one needs `?catch_up=false`.

See also [the deleted link](an-alias-goes-back-across-a-restore-once-an-index-in-between-is-deleted.md).

**Test.** `RestoredCopiesTest.norDoesItGoBackAcrossTwo`.
