# Snippets of a field pattern skip text that is not indexed

**How it shows.** A text with `"index": false`, which is searched through its `copy_to`, has no snippets under a pattern, and gets a 400 by name.

**Cause.** Highlights looked only among the indexed fields, though snippets are made from the source alone.

**Fix.** The parser and the data nodes go by `Mapping.asIfAllIndexed`. A node of the release before would fail such a search, so `UpgradingSearches` leaves those fields out until every node is upgraded.

**Test.** `PagesTest.textThatIsNotIndexedHasSnippetsWhoseTagsAreKept`.

**Cost.** One copy of the list of fields for a search with snippets, in an index that has such a field.
