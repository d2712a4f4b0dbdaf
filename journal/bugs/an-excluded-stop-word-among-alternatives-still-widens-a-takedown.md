# An excluded stop word among alternatives still widens a takedown

**Found by** a tester, a model. Its case is `an-excluded-stop-word-among-alternatives-still-widens-a-takedown`.

**How it showed.** Under `english`, a delete by `smith -(will | trust)` removed the wills.

**Cause.** `SimpleQueryString` found exclusions by a pattern on the text. It, `match` and `query_string` checked a run as a whole, even where any of its words would do.

**Fix.** `SimpleQueryString` reads exclusions from a tree that Lucene's parser builds with no word dropped. `Fields.checkAlternatives` checks each word of an excluded run under `or`. An analyzed prefix counts as a word.

**Test.** `WidenedExclusionsTest`

**Cost.** A job, filter or saved search that excludes `bank of america` under `or` gets a 400, and needs `and` or a phrase. Searches do no more work.
