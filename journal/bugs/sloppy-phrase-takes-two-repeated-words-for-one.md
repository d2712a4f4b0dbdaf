# A phrase with slop took two repeated words for one

Found by `TableRankingTest.severalTermsAtOnePosition`, on 3 of 20 seeds.

**How it showed.** On a field with several terms at one position, such as synonyms or `asciifolding` with
`preserve_original`, a phrase with slop that repeats two such terms lost hits or scored them wrongly.
`"á a á a"~1` did not find the text `á a á a`.

**Cause.** `RepeatingPhraseCounter` uses Lucene's matcher. That decides once which repeated words are the same,
by their first positions in the first document that it sees. So one document's score depended on another's
text. Plain Lucene has the fault too: it finds none of 59 copies of that text, and all 59 if `a á` is indexed
before them. The tests' oracle asked Lucene about each document alone, so it erred on other documents than we did.

**Fix.** The matcher first sees a made-up document with each word once, at a position of its own. The oracle
puts such a document first in a Lucene index. Frequencies are those that Lucene gives when it tells the words apart.
A new matcher for each document would have agreed with the old oracle, but would still lose the text above.

**Cost.** One more reset of the matcher for each counter of such a phrase. Not measured.

**Test.** `TableRankingTest.repeatedWordsThatStartAtOnePositionStayTwoWords`, and `severalTermsAtOnePosition`
draws repeated words again.
