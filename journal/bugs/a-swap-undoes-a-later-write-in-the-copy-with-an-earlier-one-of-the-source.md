# A swap undoes a later write in the copy with an earlier one of the source

**Found by** a tester, a model. Case: `a-swap-undoes-a-later-write-in-the-copy-with-an-earlier-one-of-the-source`.

**How it showed.** A redaction and a delete in the copy were undone by earlier puts of the source.

**Cause.** `Comparison.forRecent` let the source win unless the copy was in service.

**Fix.** If clients have written an id differently in both, or confirmed it in the copy by a noop, the swap is refused. The source wins only where a view of both shows it to be the later.

**Test.** `WrittenInBothTest`.

**Cost.** A copy that was edited by hand or by `_update_by_query` while its source was written needs another reindex.
