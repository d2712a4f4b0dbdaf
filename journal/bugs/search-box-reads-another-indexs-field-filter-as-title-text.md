# A search box reads another index's field filter as text

**Found by** an outside tester, a model. Its case is `search-box-reads-another-indexs-field-filter-as-title-text`.

**How it shows.** Of two indices, one maps `year`. Over both, `year:1983` also finds the other's title "The year 1983 in review", and `-year:1983` hides it.

**Cause.** `SearchPlan.of` parses the text by each index's mapping, and `SearchBox.textWithColon` makes a phrase where the field is unknown.

**Fix.** Each index's parser is told the fields of all (`QueryParser.among`), in searches and in jobs by query.

**Test.** `SearchBoxPropertiesTest.aFieldOfOneIndexIsAFieldInAll`.
