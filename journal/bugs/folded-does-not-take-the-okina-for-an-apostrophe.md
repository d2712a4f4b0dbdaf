# `folded` did not take the okina for an apostrophe

Found by a tester, a model, on 622e13dd.

**How it showed.** `Hawai'i` missed "Hawaiʻi", and the reverse.

**Cause.** ICU deletes the okina and the half rings, and keeps the apostrophe.

**Fix.** In [the third reading](../the-third-reading.md) such a word has both terms at one position (`OkinaForms`), so `Hawaii` still finds it.

**Cost.** One more term for each such word. An older index needs a reindex.

**Test.** `SpellingsTest.anOkinaIsAnApostropheOrNothing` and the two after it, `OwnPassageTest`.
