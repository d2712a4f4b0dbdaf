# A soft hyphen before an indented line split the word

Found by a tester, a model, on 622e13dd.

**How it showed.** `jurisdiction` missed a word that a soft hyphen broke, if any blank stood beside the line's end.

**Cause.** Only CR and LF right after the hyphen counted as part of the word.

**Fix.** In [the third reading](../the-third-reading.md), `BrokenLines` joins across up to 200 blanks with one end of a line or page among them. `AsciiWords` and the snippets' `FieldText` no longer cut a text there.

**Cost.** An older index needs a reindex.

**Test.** `SpellingsTest.aWordGoesOnAtTheNextLineHoweverThatIsIndented`, `OwnPassageTest`, `MatchFinderTest`.
