# Snippets lost matches at a NUL and in a very long word

Case: `snippets-lose-matches-at-a-nul-or-in-a-very-long-word`. Found by the answers tester, a model.

**How it showed.** A phrase across U+0000 had no snippet, a whole value was cut there, and a word that
followed 255 letters was not marked.

**Cause.** The highlighter's text used U+0000 between values. Its skimming assumed that no term starts within
a run of letters, but the analyzer cuts one after 255.

**Fix.** A NUL of the text's own is held as characters beyond ASCII are. A term may start anywhere that is 254
characters or more into a stretch without spaces.

**Cost.** A text with a NUL takes the slower path of one beyond ASCII.

**Test.** `FetchTest.aNulIsTextAndEndsNoValue`, `FetchTest.aWordThatTheAnalyzerCutsFromALongOneIsMarked` and
`MatchFinderTest`.
