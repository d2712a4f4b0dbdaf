# A merge could find more pairs of words than fit the heap

**Found by** a developer, a model, from the journal's remark that a merge's pairs are estimated. It was shown on the real index in a process of its own, and not on a cluster.

**How it showed.** Eight segments had their own commonest words, each repeated in a run, and shared 127 rarer ones in random order. Their merge ended the process with `OutOfMemoryError`. Every start would choose that merge again.
We know of no natural text of that shape.

**Cause.** A merge is admitted by the pairs that its sources have, but finds those of its own commonest words.

**Fix.** `PairWriter` counts what it holds. Past the merges' share of the heap it begins again with half as many common words. A segment lists its common words, so any number of them gives the same answers.

**Cost.** None for a merge that fits. In one that did not, some phrases are slower.

**Test.** `SmallHeapTest.aMergeFitsThoughItFindsFarMorePairsThanItsSourcesHad`, which failed first.
