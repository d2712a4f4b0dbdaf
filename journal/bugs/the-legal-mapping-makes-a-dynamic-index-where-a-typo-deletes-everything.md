# The legal mapping made a dynamic index, where a typo deleted everything

Found by the clients' tester, a model, on 5c2822c0. Its case is `the-legal-mapping-makes-a-dynamic-index-where-a-typo-deletes-everything`.

**How it showed.** Sent by `PUT`, `docs/legal-mapping.json` let a misspelled `must_not` exclude nothing. As the first index it gave a 400.

**Cause.** The file left `dynamic` to the default, which differs between the two ways.

**Fix.** It says `"dynamic": false`.

**Test.** `NamedIndicesTest.theLegalMappingRefusesAMistypedField`.
