# A search box drops a word that any one field stops

**Found by** an outside tester, a model. Its case is `search-box-drops-a-word-that-any-other-field-stops`.

**How it shows.** An unused `german` field makes "war" a stop word for all fields: `war OR flood` misses "war crimes", and `crimes -war` returns it.

**Cause.** `QueryString.getFieldQuery` drops the word once `Fields.mayOmit` finds a field that omits it. That suits a required word, but no alternative or exclusion.

**Fix.** No word is dropped. A required one is only not asked of the documents that have a field which omits it (`Omissions`). Alternatives and exclusions go by the index alone.

| option | why not |
| --- | --- |
| Require every word that any field indexes | `the contract` would miss that text in an `english` body beside a `standard` title. |
| Drop only required words | `war crimes` would still find "tax crimes" because of a field that no document has. |

The cost is that a stop word which some field indexes is now searched and scored, beside a test for the omitting fields. Connectors asked the same question of all fields, and now ask it of the text's own.

**Test.** `SearchBoxPropertiesTest.matchesDependOnTheDocumentAlone` and `aWordThatAnotherFieldStopsStillCounts`.
