# A put with a new field ends every scroll by score over all fields

**Found by** an outside tester, a model. Its case is `a-put-with-a-new-field-ends-every-scroll-over-all-fields`.

**How it shows.** During a scroll of `?q=word`, another document brings a new text field. The next page gets a 400 that says to start again.

**Cause.** Each page expands `*` by the present mapping, so the hash of terms and fields that `ScoreCursor.read` checks has changed.

**Fix.** `ScoreCursor` takes the newest fields' terms away until its hash fits. The page is then scored by the query as that earlier mapping reads it, and filtered by the query of today. The cursor keeps its form, so that it works across an upgrade.
Only a query whose pattern gave terms in a single field notes the count of fields too: a new date field left its hash alone, and still made it repeat a hit.

**What failed.** We first kept today's query, with counts of zero for the new terms. A third of the seeds then repeated a hit: with one field, Lucene flattens nested clauses, and with two it rounds each sum by itself.

**Test.** `PagesTest.aScrollByScoreOutlastsNewFields`.
