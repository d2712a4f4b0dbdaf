# The console shows a number as another

**Found by** a tester, a model. The case has this file's name.

**How it showed.** The keyword `"docket": 2019.10` was shown as `2019.1`, which is another docket. The API keeps its spelling.

**Cause.** `api.js` kept the spelling only of whole numbers past 2^53.

**Fix.** Every number of a `_source` keeps its spelling.

**Test.** `ConsoleFiguresTest.aNumberKeepsItsSpelling`.
