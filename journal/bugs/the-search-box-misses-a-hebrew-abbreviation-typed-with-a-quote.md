# The search box missed a Hebrew abbreviation typed with a quote

**How it showed.** בג"ץ did not find itself. Nor did a word that a soft hyphen breaks across lines, or a number with a narrow space.

**Cause.** The box ended a word at every quote and space, where the analyzer does not.

**Fix.** A quote between Hebrew letters is text, and those two kinds of space stay within their word.

**Test.** `SearchBoxTest`, and the real passages of `SearchBoxPropertiesTest`.

**Cost.** One more pass over the text.
