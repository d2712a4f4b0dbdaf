# A scroll's first id is spent by a page that got 429

**Found by** a tester, a model. Its case is `a-scrolls-first-id-is-spent-by-a-page-that-got-429`.

**How it showed.** The page found no room while it was written, and asking again got "has been used".

**Cause.** The token was spent before the answer was written.

**Fix.** The server tells the route of any error that it sends, and the token is then given back at every coordinator.

**Test.** `ExportTest.aFirstIdMayBeSentAgainIfItsPageCouldNotBeWritten`, `SharedScrollTokensTest`

**Cost.** A coordinator of 0.6 keeps the token spent.
