# A dump that stops at the first total misses documents

**How it shows.** With 41,000 documents added during a scroll, a client that stopped at the first total had 3,683 of 5,118, and no error. Edits could move documents past the scroll too.

**Cause.** Each page was a new search, so added documents took the places of others. Two earlier cures each covered only a part: no total for `elasticdump`, and a last page that held the rest while it could.

**Fix.** [A scroll lists its matches](../scroll-lists.md), and one that gets no list gives no total. Both earlier cures are gone.

**Test.** `ScrollModelTest`, of whose 48 seeds 44 failed before; `SharedScrollListsTest`; `PagesTest.aLongScrollKeepsItsOrderThroughWritesAndTheLossOfANode`.

**Cost.** The first page waits for the list. Other searches, and writes, do nothing more.
