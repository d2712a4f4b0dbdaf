# An `_msearch` of many items was parsed on its socket's thread

**Found by** a developer, a model, as a form of `one-small-msearch-of-many-indices-stalls-other-searches-for-seconds`.

**How it showed.** 80 search-box texts of 40 words, on one index of 20 fields, made other searches on a real cluster take 233 to 333 ms.

**Cause.** Items of one or two indices each were all parsed on the socket's thread, if the body was under 16 KB.

**Fix.** After 2 ms, `ParsingTurns` gives the remaining items to the workers, one at a time. The slowest other search then took 14 to 36 ms.

An earlier try was undone, because a late `_msearch` got a 200 whose last items were 429s, where `LargeResponseTest` expects a 429. Now one that is not all begun within its longest timeout gets a 429 as a whole, as one with a large body does.

**Cost.** A change of thread for each later item. The request above now gets a 429 after 0.2 s, where it got a 200 after 0.23 to 0.33 s. With a longer `timeout` it is answered as quickly as before.

**`more_like_this`.** Such an item is parsed again after each of its rounds. We took that to be on the socket's thread, but each had a virtual thread, and together they took every core from searches of several indices. Beside 150 such items the slowest of those took 228 to 239 ms. The items now take turns on the workers, and it took 26 to 138 ms. They hold their liked documents for longer: with one of 100 KB, 63 got a 429, where 53 to 58 did. The documents themselves are still read on virtual threads.

**Test.** `SlowParsingTest.soDoTheSearchesOfARequestThatHasHadItsTurn`, `searchesThatCannotAllBePreparedInTimeAreRefusedAsOne` and `searchesAreParsedAgainByTheWorkersAfterTheirLookups`.
