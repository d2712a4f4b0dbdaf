# A snippet cut a matched phrase in two

Case: `snippets-cut-a-matched-phrase-in-two`. Found by the answers tester, a model.

**How it showed.** The snippet for "Mr. Justice Holmes" ended after "Mr.", and others were cut at their 100th
character.

**Cause.** A snippet was widened to whole marked words, and nothing said which words were one match.

**Fix.** The first word of a match records where the match ends, and snippets are chosen and cut in whole
matches. Matches of a phrase with slop can overlap through a whole filing, so those hold together only as far
as a snippet reaches.

**Cost.** One more pass over the marked words. A snippet may exceed `fragment_size` by the rest of a phrase.

**Test.** `FetchTest.noCutFallsWithinAPhrase`, and the two tests after it.
