# `search_after` ignores a date field's format

**Open. Found by** an outside tester, a model. Its case is `search-after-ignores-the-date-fields-format`. No fix has been tried.

**How it shows.** On a field of the format `yyyyMMdd`, `"search_after": ["20200103"]` starts in 1970: ascending repeats every hit, and descending has none.

**Cause, as read.** `Sorting.valueOf` takes five or more digits for milliseconds, and is not given the field's format.

**Test.** `OpenBugsTest.searchAfterReadsTheFieldsFormat`, which is expected to fail.
