# A dump that stops at the first total misses documents

Fixed for `elasticdump`, and for any client while its last page can hold the rest. Open past that.

A scroll is live, so documents that are added ahead of it take up some of its first total. A client that stops there never asked for the last ones.
Now `elasticdump` gets no total, and for others the page that reaches the total has all that is left. [The options and the figures](../walks-without-snapshots.md#clients-that-stop-at-the-total).

That page held 10,000 hits, so a `size` of 10,000 left no room. With 41,000 added, a client that counts had 3,683 of 5,118, and no error.
Now `RestOfScroll` fills it by several searches, and only its bytes and its time bound it (`PagesTest.theLastCountedPageHasMoreHitsThanOneSearchGives`).

No rule at the coordinator can close this. A client that counts takes a fixed number of pages, each of bounded size, while any number of documents may be added.
So the added ones must be left out, or the walk must fail. It cannot fail for that client alone, whose requests are those of one that reads on.
And an added document cannot be told from an edited one, since a version has only the time of its last write. We took a creation stamp in the row, which edits keep, to be the cure. We traced it through the code, and did not build it:

- It is not enough. An old document that is edited into the query's matches takes a place just as an added one does, and its stamp is old. Only a snapshot knows what matched when the scroll began.
- It withdraws the promise that an added document is shown if its place is still ahead.
- Stamps are logical clocks of each shard. So it needs a round to every shard when the scroll opens, a clock for each in the id, and a new version of the rows.
