# The legal mapping missed "us" in a query in capitals

Found by a tester, a model, on 622e13dd.

**How it showed.** `"BEFORE US"` had 2 hits in the real text, and `"before us"` 478.

**Cause.** Queries went through `capital_us` too, which left `US` only the reporter's reading.

**Fix.** Only the index has that filter. A query has both readings however it is typed.

**Cost.** `US` also finds the pronoun, as under the default mapping.

**Test.** `SpellingsTest.theLegalMappingIgnoresTheCapitalsOfAQuery`, `OwnPassageTest`.
