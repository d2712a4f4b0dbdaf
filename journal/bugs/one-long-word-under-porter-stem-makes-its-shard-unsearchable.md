# One long word under `porter_stem` makes its shard unsearchable (partly open)

**Found by** the stress tester, a model. Case: `one-long-word-under-porter-stem-makes-its-shard-unsearchable`.

Also `long-words-under-porter-stem-stop-other-puts`.

**How it showed.** Under the tokenizer `keyword`, a put of 30,001 `y`s got 201, and then overflowed each replica's stack. Fifteen values of 20,000 held other puts for 19 s.

**Cause.** Lucene's `PorterStemmer` calls itself once for each `y` of a run, at each letter.

**Fix.** A stemmer refuses a new term with 1,000 `y`s in a row.

**Open.** Such a term that an earlier release has stored still overflows, since stored text must keep its terms. That needs a stemmer without the recursion.

**Tests.** `LongValuesTest.aNewTermThatWouldOverflowTheStemmersStackIsRefused`, and for the rest `ExpandingRequestsTest.aLongRunOfOneLetterDoesNotOverflowTheStemmersStack`.
