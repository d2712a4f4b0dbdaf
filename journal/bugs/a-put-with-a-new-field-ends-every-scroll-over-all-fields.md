# A put with a new field ends every scroll by score over all fields

**Found by** an outside tester, a model. Its case is `a-put-with-a-new-field-ends-every-scroll-over-all-fields`.

**How it shows.** During a scroll of `?q=word`, another document brings a new text field. The next page gets a 400 that says to start again.

**Cause.** Each page expands `*` by the present mapping, so the hash of terms and fields that `ScoreCursor.read` checks has changed.

**Fix.** `ScoreCursor` takes the newest fields' terms away until its hash fits. The page is then scored by the query as that earlier mapping reads it, and filtered by the query of today. A new date or keyword leaves the hash alone, and still made walks repeat a hit. So from feature version 5 the cursor also notes the count of fields.
At first only queries of one field had that note, and it counted added fields. An outside tester, a model, broke both: `a-cross-fields-scroll-skips-or-repeats-hits-once-a-keyword-is-added` and `a-walk-over-all-fields-ends-at-a-swap-to-a-copy-that-gained-its-field` (`PagesTest.aWalkGoesOnInACopyThatGainedItsFieldLater`).

**What failed.** We first kept today's query, with counts of zero for the new terms. A third of the seeds then repeated a hit: with one field, Lucene flattens nested clauses, and with two it rounds each sum by itself.

**Test.** `PagesTest.aScrollByScoreOutlastsNewFields`.
