# One saved open phrase made a batch of alerts get 429 on an idle cluster

**Found by** a tester, a model.

**How it showed.** With `supreme c` saved as a `match_phrase_prefix`, a batch of 100 opinions always got 429, and nobody an alert.

**Cause.** A pattern with too many terms in the batch is run for each document. Each run's plan stayed charged, though it was garbage, and each went over the whole batch.

**Fix.** `HeldDocuments` refunds each run and each document's snippets, and keeps a run to its own document.

**Test.** `HeldDocumentsTest`.
