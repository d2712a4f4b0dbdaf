# One exact phrase filled the heap of every replica

Case: `one-exact-phrase-search-kills-every-replica`. Found by the stress tester, a model.

**How it showed.** A phrase of 1,000 zeros, against a table of a million, ended all three nodes with
`OutOfMemoryError`.

**Cause.** Each word of a phrase kept its own array of all its positions in the document. A search counted
only its hits' text and its buckets, and a dead node's work went to the next replica. The starts of 64
documents were also gathered at once.

**Fix.** A search now has one `SearchAccount`, which it charges before it allocates and polls in its loops. A
search that needs more than a quarter of the heap, or 384 MiB, is rejected, and so is not rerouted. All
phrases of a plan share two arrays, a repeated word shares its positions, and starts are tried a few documents
at a time. Charging more would have let one large search shut out every ordinary one, so a fifth of the
searches' share is kept for those of up to 4 MiB. Two smaller holdings went with it: `TextPolicy` keeps the
hash of a fetch and not the fetch, and the cache of statistics is smaller on a heap under 4 GB.

**Cost.** A subtraction for each batch of postings and each word of a phrase in a document, and a look at the
clock now and then. More searches pass 64 KiB, and so ask the shared allowance. Not timed.

**Test.** `SearchLimitsTableTest`, which has each limit at its maximum on 512 MB, and `SearchAccountTest`.

**Not exact.** The size of a pattern's automaton and of a hit's sort values is known only once they are made,
so those are charged just afterwards. Lucene bounds the one, and eight keywords the other.
