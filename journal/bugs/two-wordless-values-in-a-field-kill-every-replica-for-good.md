# Two values without a word stopped every replica

Cases: `two-wordless-values-in-a-field-kill-every-replica-for-good` and
`upgrade-and-restore-die-on-two-wordless-values-that-b975c48-stored`.

**Found by** the storage tester, a model. The tester of leads, also a model, showed what it does to an upgrade and a restore.

**How it showed.** A put of `{"title": ["-", "-"]}` ended all three nodes, and again at each start, since the put was in their logs.
It also ended the upgrade of a b975c48 cluster that held such a document, and the restore of its backup.

**Cause.** `TokenList` recorded the gap between two values when it met plain text, even if that text had no word. The field's row was then a gap
and no term. `TermLists` reads the state of term 0 for each gap, and a new buffer has no term 0.

**Fix.** A gap is recorded only when a term follows it. The document is stored like any other, so a folder that it had stopped now opens whole. It costs nothing.
[The way out](a-change-that-fails-to-index-stops-every-start.md) covers the next fault of this kind.

**Tests.** `WriteBufferTest.anEmptyBufferTakesValuesWithoutAWord`, and `AgainstBruteForceTest.oddDocumentsAreRightInAnEmptyBufferAndWhereverTheyGoNext`,
which takes seeded odd documents and mappings through an empty buffer, flush, replay, move, merge, erasure and migration. Three of its six seeds failed before the fix.
The older random corpus missed the bug because its texts are either words or empty.
