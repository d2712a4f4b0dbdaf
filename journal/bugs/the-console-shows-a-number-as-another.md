# The console shows a number as another

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** The keyword `"docket": 2019.10` is shown as `2019.1`, which is another docket. The API keeps its spelling.

**Cause.** `unrounded` in `api.js` keeps the spelling only of whole numbers past 2^53.

**Test.** `ConsoleFiguresTest.aNumberKeepsItsSpelling` is expected to fail. No fix has been tried yet.
