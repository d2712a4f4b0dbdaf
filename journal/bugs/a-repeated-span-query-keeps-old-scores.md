# A repeated span query kept its old scores

Found by a tester, a model, by reading.

**How it showed.** Once a field's average length had moved, a repeat of a span query gave the scores of its earlier
ranking beside fresh ones. Hits were out of order or missing, and the answer was not partial.

**Cause.** A remembered ranking compared the statistics of the query's scored terms. Spans carry their idf in the query
and have no such terms, but they still score by the average length.

**Fix.** `ScoreFactors` also holds the average length for each scored span query.

**Test.** `RememberingScanTest.spansFollowTheAverageLengthThoughTheyScoreNoTerm`.
