# Long saved searches stopped every alert with a 400

**Found by** a tester, a model. The case is `long-saved-searches-stop-every-alert-with-a-400`.

**How it showed.** With 500 saved lists of 230 KB, every percolation got "the hits carry more than 100 MiB of text".

**Cause.** Candidates were fetched in pages of 5,000, whatever their size, and a refused page was the answer.

**Fix.** A refused page is asked for again with 32 candidates, and each later page is sized to about 8 MiB by the one before.

**Test.** `ExpandingRequestsTest.candidatesThatDoNotFitAPageComeInSmallerOnes`.

**Cost.** The refused page is wasted. Such lists are still candidates for every document, so they need a long `timeout`.
