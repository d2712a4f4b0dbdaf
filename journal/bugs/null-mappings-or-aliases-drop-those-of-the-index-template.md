# Null mappings or aliases dropped those of the index template

Found by the clients' tester, a model, on 5c2822c0. Its case is `null-mappings-or-aliases-drop-those-of-the-index-template`.

**How it showed.** `PUT /cases-1` with `"mappings": null, "aliases": null` made a dynamic index with no alias.

**Cause.** `IndexTemplate.merge` let a null replace the template's object.

**Fix.** A null replaces no object or array.

**Test.** `NamedIndicesTest.aNullDropsNothingOfATemplate`.
