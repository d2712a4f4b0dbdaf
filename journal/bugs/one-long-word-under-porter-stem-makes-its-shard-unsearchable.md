# One long word under `porter_stem` made its shard unsearchable

**Found by** the stress tester, a model. Case: `one-long-word-under-porter-stem-makes-its-shard-unsearchable`.

Also `long-words-under-porter-stem-stop-other-puts`.

**How it showed.** Under the tokenizer `keyword`, a put of 30,001 `y`s got 201, and then overflowed each replica's stack. Fifteen values of 20,000 held other puts for 19 s.

**Cause.** Lucene's `PorterStemmer` calls itself once for each `y` of a run, at each letter.

**Fix.** A stemmer refuses a new term with 1,000 `y`s in a row, which a replica of 0.6 could not index. One that 0.6 has stored must keep its terms. So `ShallowPorter` cuts an even number of letters out of each long run, has Lucene stem the rest, and puts them back. A copy of the stemmer without the recursion would have had to be kept equal to Lucene's for ever.

**Tests.** `LongValuesTest.aNewTermThatWouldOverflowTheStemmersStackIsRefused`, `ExpandingRequestsTest.aLongRunOfOneLetterDoesNotOverflowTheStemmersStack`, and `ShallowPorterTest`, which compares 20,000 words' terms with Lucene's.

**Cost.** Two more calls for each term under `porter_stem` or `stemmer`.
