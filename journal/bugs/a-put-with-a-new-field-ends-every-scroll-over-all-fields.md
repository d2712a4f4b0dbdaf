# A put with a new field ends every scroll by score over all fields

**Open. Found by** an outside tester, a model. Its case is `a-put-with-a-new-field-ends-every-scroll-over-all-fields`. No fix has been tried.

**How it shows.** During a scroll of `?q=word`, another document brings a new text field. The next page gets a 400 that says to start again.

**Cause, as read.** Each page expands `*` by the present mapping, so the hash of terms and fields that `ScoreCursor.read` checks has changed.

**Test.** `OpenBugsTest.aScrollOverAllFieldsOutlastsANewField`, which is expected to fail.
