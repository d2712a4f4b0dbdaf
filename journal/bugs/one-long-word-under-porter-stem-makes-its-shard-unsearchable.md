# One long word under `porter_stem` makes its shard unsearchable

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** Under the tokenizer `keyword`, a put of 30,001 `y`s and `ing` gets 201. Each replica then overflows its stack, and stops searching that shard until the document is deleted. A longer one gets 500.

**Cause.** Lucene's stemmer calls itself once for each `y` of a run. The coordinator's compiled frames fit its stack, and a replica's interpreted ones do not.

**Test.** `ExpandingRequestsTest.aLongRunOfOneLetterDoesNotOverflowTheStemmersStack` is expected to fail. No fix has been tried yet.
