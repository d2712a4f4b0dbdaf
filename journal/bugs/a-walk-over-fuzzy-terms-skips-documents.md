# A walk over fuzzy terms skips documents

Open. A fuzzy word or an open phrase stands for the 50 closest terms, and each page of a scroll or of `search_after` chooses them afresh.
A put that brings a closer term pushes the last one out, and the documents that hold it are skipped, though nobody touched them.

A scroll in `_doc` order counted 50 hits. After one put with five closer words it showed 45, with no error. A pattern with fewer terms than its `max_expansions` is safe.

| way out | why not yet |
| --- | --- |
| Carry the chosen terms in the cursor | There may be 12,800, in every hit's `sort`. |
| Carry each pattern's last term, and take all up to it on later pages | Right, and small. But that word may come from a document that an alias's filter hides, or that is taken down later, so it must be sealed. |
| Carry a hash of the terms, and refuse a page whose own differ | Never wrong, but a long export of a busy collection would seldom end. |
