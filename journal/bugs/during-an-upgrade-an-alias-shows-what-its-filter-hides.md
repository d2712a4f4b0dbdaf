# During an upgrade an alias showed what its filter hid

**Found by** a developer, a model, as what was left of [filters that rest on no list](../strict-reading.md#filters-that-rest-on-no-list). A tester, a model, saw the option below.

**How it showed.** While any node was of 0.6, a filter's fuzzy word stood for 50 terms, and its patterns for the fields that the coordinator knew. A fuzzy word in a search could miss a document whose spelling was edited meanwhile. Beside nodes of 0.5, the highlight option `order` was ignored.

**Cause.** `UpgradingSearches` sent what a coordinator of 0.6 sends.

**Fix.** A filter's fuzzy word goes as a regular expression (`FuzzyRegexp`), and is refused past 20 letters. `UpgradeChecks` looks at the controllers' mapping, and lists a search's terms again, after the answer, and the search is run again if either has gained something. A filter that excludes by a pattern is refused while the controllers are silent. `order` is refused beside nodes of 0.5. An open phrase in a filter already went as wildcards.

**Tests.** `UpgradingSearchesTest`, `FuzzyRegexpTest`.

**Cost.** Only until the upgrade ends. Such a filter reads its field's whole dictionary. A search with a pattern of fields takes a read of the controllers, and one with a fuzzy word or an open phrase two more rounds. A load that keeps adding such fields or terms can make them partial or refused.
