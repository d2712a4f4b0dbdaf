# A delete by query ignored an exclusion that names aliases

Found by an outside tester, a model, on 5c2822c0. Its case is `delete-by-query-ignores-an-exclusion-that-names-aliases`.

**How it showed.** `filings-*,-hold-*` emptied the index behind `hold-smith`.

**Cause.** An exclusion was tried on the chosen names and their indices, but not on those indices' aliases.

**Fix.** An exclusion is resolved to indices, as an inclusion is. See [one resolver for lists of names](../lists-of-names.md).

**Test.** `NamedIndicesTest.anExclusionSparesTheIndicesBehindAnAlias`.
