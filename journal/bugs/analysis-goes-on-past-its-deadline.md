# Analysis goes on past its deadline

**Found by** a developer, a model, while fixing the case `a-long-value-in-a-substring-field-hangs-the-put-workers-for-minutes`. A value within its budget could hold a worker for tens of seconds, whatever its `timeout`.

**Cause.** `WorkBudget` counts steps, so that every replica decides alike, and nothing looked at the clock.

**Fix.** A request now runs within an `AnalysisDeadline`, to which budgets report. Puts, updates, bulks and the parsing of searches and of `_validate/query` end with a 429, the first three at a hang-up too. Snippets poll their search's account. A replica's indexing has no deadline, since it must finish.

**Test.** `AnalysisDeadlineTest`.
