# The search box does not know a field alias

**Found by** a tester, a model. Its case is `the-search-box-does-not-know-a-field-alias`.

**How it showed.** `harbour -state:sealed` showed the sealed filing, where `state` is an alias.

**Cause.** Names were looked up among the fields alone.

**Fix.** `BoxNames` answers for fields, aliases, objects and patterns, in every index of the request.

**Test.** `SearchBoxAlgebraTest` names its field by an alias too.

**Cost.** None.
