# A scroll repeats its hits once its sort field is mapped

**Found by** an outside tester, a model. Its case is `a-scroll-repeats-its-hits-once-its-sort-field-is-mapped`.

**How it shows.** A scroll sorts by `fee` with `"unmapped_type": "long"`. A put of `"fee": 1.5` between two pages makes it start again, with no error.

**Cause.** `Sorting` marks a missing value by the extreme of its type. Under the new type that is an ordinary value, which sorts before the missing ones.

**Fix.** `SortedField` also takes the extreme of the request's `unmapped_type` as missing. A real value that looks like it, such as the keyword `Infinity`, is repeated in the hit's `PlaceCursor`.

**Test.** `PagesTest.aWalkOutlastsTheMappingOfItsSortField`, for scrolls and `search_after`.
