# `search_after` ignores a date field's format

**Found by** an outside tester, a model. Its case is `search-after-ignores-the-date-fields-format`.

**How it shows.** On a field of the format `yyyyMMdd`, `"search_after": ["20200103"]` starts in 1970: ascending repeats every hit, and descending has none.

**Cause.** `Sorting.valueOf` takes five or more digits for milliseconds, and is not given the field's format.

**Fix.** A string goes through `DateMath`, as in a query. Some clients send a hit's numbers back as strings, so digits that the format cannot read are still that number. Where it can, as `epoch_second` does, the hit's `PlaceCursor` says which is meant.

**Test.** `PagesTest.aBucketsKeyCanBeSentBack`, and the walks with a client that sends strings.
