# An alert that excludes by an unmapped field is saved, and fires

**Found by** a tester, a model. Its case is `an-alert-that-excludes-by-an-unmapped-field-is-saved-and-fires`.

**How it showed.** `harbour -kind:advert` was saved in an index without `kind`, and fired for an advert.

**Cause.** A name was refused only if its whole clause came to nothing, and a query string is one clause.

**Fix.** A search is saved only by the strict reading, with no missing name. A stored one runs as before.

**Test.** `DroppedClausesTest.onlyASearchGoesOnWithoutAClause`

**Cost.** A stored search of that kind stops an `_update_by_query` or a reindex until it is corrected.
