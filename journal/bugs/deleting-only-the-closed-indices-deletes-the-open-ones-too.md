# Deleting only the closed indices deleted the open ones too

Found by an outside tester, a model, on 5c2822c0. Its case is `deleting-only-the-closed-indices-deletes-the-open-ones-too`.

**How it showed.** `DELETE /news-*?expand_wildcards=closed` got 200, and the open `news-2026` was gone.

**Cause.** Every route accepted `expand_wildcards`, and only searches read it, to refuse some values. It dated from when no index could be closed.

**Fix.** `IndexSelection` carries the option, and `IndexResolver` applies it for every route. See [one resolver for lists of names](../lists-of-names.md).

**Test.** `NamedIndicesTest.aPatternTakesOnlyIndicesInTheStatesAskedFor`, and `IndexListsTest`.
