# A field filter makes punctuation in the search box an error

Case: `search-box-with-a-field-filter-misreads-words-that-end-in-punctuation`. Found by two testers of the clients, both models.

**How it showed.** `John 3:16 kind:news`, `kind:news 9/11 and/or` and `kind:news To court?!` got a 400, and
`kind:news journalists?` found nothing, though each found its document without the filter. `anti-tr*` found nothing at all.

**Cause.** The box had two grammars: a forgiving one, and Lucene's strict one as soon as a field was named. A prefix
was never cut into words.

**Fix.** `SearchBox` reads the text once, escapes what is not clearly an operator, and always makes a `query_string`. The
rewriting for the second grammar is gone. Two of the first test cases were wrong, since they forgot that `body` is stemmed.

Of 6,426 real titles with punctuation, each pasted with and without a filter, all but six find their document. Five have
`word:word` and get a 400 that names the missing field, as a mistyped filter should. One has `-49kg`, which excludes.

**Cost.** A phrase with no field named now scores the sum of its fields, as words did, and not the best.

**Test.** `SearchBoxTest`, of which 25 cases failed before.
