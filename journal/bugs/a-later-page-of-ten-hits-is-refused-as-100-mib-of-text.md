# A later page was refused for the text of the pages before it

Case: `a-later-page-of-ten-hits-is-refused-as-100-mib-of-text`. Found by the answers tester, a model.

**How it showed.** `from` 1,100 and `size` 10, on filings of 100 KB, got a 400 for over 100 MiB of text.

**Cause.** The query path knew only `from` + `size`, and fetched the text of all those hits.

**Fix.** `Search` carries `from`. Such a search is ranked without text, and a second round reads the page's
own. If a shard is late or a hit has changed, the backup takes the same two rounds, since a ranking with text
could be refused again.

**Cost.** Every page with `from` above 0 and any text takes two rounds. `Search` has one added component,
which is not sent to shards.

**Test.** `ExactAnswersTest.aLaterPageFetchesTheTextOfItsOwnHitsAlone`, and the test after it.
