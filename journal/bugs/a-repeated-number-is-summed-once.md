# A number that a document repeats was summed once

**Found by** the comparison with brute force.

**What users saw.** For `{"fees": [5, 5, 7]}`, `sum` gave 12, and `avg` and `stats` went by two values. OpenSearch gives 17.

**Cause.** Analysis kept only a document's different numbers, which was enough while all that read them counted documents.

**Fix.** It keeps every copy, in ascending order. We had guessed that this needs another format of columns. It does not: a column is a list of ordinals for each document, and those may repeat.
Three of the four counters of buckets already joined neighbours, for histograms. `OrdinalCounter` now does so for `terms` too, and `collapse` takes copies of one number for one value.

**Documents of earlier releases.** A rewrite went by the old columns, and so kept the fault for good. Now any rewrite of a segment of version 4 first counts the copies in its sources (`LostRepeats`):
the background migration, a merge and an erasure alike. It only adds copies of numbers that the column has, so no other answer can change. Analyzing the documents afresh would have cost as much as loading them.
Until the migration had reached a segment, its sums were short in a complete answer. Now `SummaryCounter` refuses a metric that meets a value in such a segment. To parse each match's source instead would miss the deadline on just the indices whose migration is slow. No release that wrote such segments had sums.

**Tests.** `RepeatedNumbersTest`, with a segment that `6880e6d3` wrote. Brute force counts each copy again.
