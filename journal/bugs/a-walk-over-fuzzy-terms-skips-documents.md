# A walk over fuzzy terms skipped documents

**How it showed.** A scroll in `_doc` order counted 50 hits. After one put with five closer words it showed 45, with no error.

**Cause.** A fuzzy word or an open phrase stands for the 50 closest terms, and each page chooses them afresh.
A put that brings a closer term pushes the last one out, and the documents that hold it were skipped, though nobody touched them.

**Fix.** Only a pattern that reaches its `max_expansions` can lose a term that way. `DraftResolver` makes a 64-bit digest of those patterns' terms,
and `TermsCursor` carries it from page to page. A page whose own digest differs gets a 400. Under the limit there is no digest, and new terms join the walk as before.
`WalkOverVariantsTest` has the cases.

| other way | why not |
| --- | --- |
| Carry the chosen terms in the cursor | There may be 12,800, in every hit's `sort`. |
| Carry each pattern's last term, and take all up to it on later pages | The walk could always go on. But that word may come from a document that an alias's filter hides, or that is taken down later, so it must be sealed. |
| Refuse every later page at the limit | It would end paging of a short prefix even where nothing is written. |

**Cost.** A long export of a busy collection may need a higher `max_expansions` to end. A pattern with exactly that many terms counts as cut, since no shard is asked for one more.
A `search_after` with no digest is refused at the limit. A partial page that the client allowed is not checked.
Through a filtered alias the digest covers hidden documents' terms too, so a guess at them can be tested against it. The counts in the score cursor already allow that.
