# The legal mapping lost the word "section" of a citation

Found by a tester, a model, on 622e13dd.

**How it showed.** `"section 1983"` missed "42 U.S.C. section 1983".

**Cause.** A rule replaced `u s c section` by `u s c` in the index too.

**Fix.** The index keeps every word. A query reads a code's name with and without the word after it.

**Cost.** Five phrases in place of one, for a citation of a code. At first a phrase with seven such citations got a 400, or with two and a slop: see [the third reading](../the-third-reading.md#phrases-with-many-choices). An index made from the older file needs a reindex.

**Test.** `SpellingsTest.theLegalMappingKeepsTheWordSection` and the two after it, `OwnPassageTest`.
