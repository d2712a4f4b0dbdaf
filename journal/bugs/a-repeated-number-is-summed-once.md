# A number that a document repeats was summed once

**Open for documents of earlier releases, and fixed for all others. Found by** the comparison with brute force.

**What users saw.** For `{"fees": [5, 5, 7]}`, `sum` gave 12, and `avg` and `stats` went by two values. OpenSearch gives 17.

**Cause.** Analysis kept only a document's different numbers, which was enough while all that read them counted documents.

**Fix.** It keeps every copy, in ascending order. We had guessed that this needs another format of columns. It does not: a column is a list of ordinals for each document, and those may repeat.
Three of the four counters of buckets already joined neighbours, for histograms. `OrdinalCounter` now does so for `terms` too, and `collapse` takes copies of one number for one value.

**What remains.** A rewrite goes by the old columns, so a document that an earlier release indexed has its copies only once it is written again. The changelog has that step.
Reading every source in the migration would mend those too, and was not tried.

**Tests.** `RepeatedNumbersTest`, which has the open case as a `@KnownBug`. Brute force counts each copy again.
