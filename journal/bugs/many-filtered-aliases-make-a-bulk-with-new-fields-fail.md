# Many filtered aliases made a bulk with new fields fail

**Found by** a tester of the fixes, a model. Its case is `many-filtered-aliases-make-a-bulk-with-new-fields-fail`.

**How it showed.** With 1,000 filtered aliases, a bulk of 150 documents that each added a field got 503s after 7 s. The last release took 0.9 s.

**Cause.** The new check that no field spoils a filter parsed every filter twice for each such document.

**Fix.** `FilterReach` picks the filters that may read a new field: those that spell its name, have a pattern of fields, or change when a trial field is added. Only they are parsed, and once for documents that agree in the fields that filters read. Thousands of filters over all fields are still slow. Checking once for a whole bulk would not tell which document to refuse. Every search checks its own filter again, so one that was missed would fail, and show nothing.

**Test.** `FilterReachTest`. `AliasFiltersTest` shows that the refusals remain.
