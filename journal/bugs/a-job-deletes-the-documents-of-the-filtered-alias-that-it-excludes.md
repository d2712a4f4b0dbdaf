# A job deleted the documents of the filtered alias that it excluded

Found by the tester of the new resolver, a model. Its case is `a-job-deletes-the-documents-of-the-filtered-alias-that-it-excludes`.

**How it showed.** A delete by query through some filtered aliases, less one, deleted those documents of the last that another also showed.

**Cause.** `IndexResolver` dropped the excluded name, and did not subtract its filter.

**Fix.** The joined filter has it as a `must_not`, in searches too, so that a search previews the job.

**Test.** `NamedIndicesTest.anExcludedFilterSparesItsDocumentsUnderOtherFilters`.
