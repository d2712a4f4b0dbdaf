# A scroll of far under two million has no total

**Found by** a tester, a model. Its case is `a-scroll-of-far-under-two-million-has-no-total-and-shows-added-documents`.

**How it showed.** With a short `timeout`, a scroll of 200,000 had no total, and showed a document that was added later.

**Cause.** `ScrollRun` fell back on a live walk if the list was not made in time, or not stored.

**Fix.** Both are refused, as for any other query.

**Test.** `ExportTest.aLargeScrollThatIsNotListedInTimeIsRefused` and `aScrollWhoseListCannotBeStoredIsRefused`

**Cost.** While no data node can store a list, a full export of up to two million needs a point in time.
