# A GET marked an absent replica that had missed no write

**Found by** a tester, a model. One replica was paused while clients only read old documents. The other two were then killed. The one left had every write, and still answered no query until another was back. The answers said that they were partial.

**Cause.** A GET that heard from only two replicas could not know that the third had the version. So `Settling` stored it again and marked the third, or a later search there might show an older one. A 409 and a 410 did the same.

**Fix.** The replicas did know. A peer that asks for what follows a position has all that the log held there. `PeerPlaces` keeps those positions for each view, and `LatestChanges` bounds where an id last changed.
A survey's reply now says which versions both peers have. If both replies show the version and say so, it is on all three, and nothing is stored or marked.

An earlier try had such a GET make a weaker mark, which was unsafe after a move. This one changes no mark, and a move begins a view in which nothing is known yet.

That knowledge ended with its view, so a restart of one of the two brought the mark back. [`DecidedVersions`](../conditional-writes.md#deciding-in-the-background) now keeps it for good, and [in the log](../decisions-outlast-a-restart.md), so both may restart (`ReadMarksTest.norIfBothOthersHave`).

**Still open.** The mark is still made where it cannot be known to be needless: for a version written in the last few seconds before the replica left. `ReadMarksTest.norForAVersionOfTheMomentBeforeItLeft` shows that. So it is if both others have restarted, and one of them on a damaged log.

**Cost.** A byte for each id in a survey's reply, which earlier builds skip. 512 KB on each data node, and two updates for each logged change. None of it was timed.

**Tests.** `ReadMarksTest`. The simulation catches the mutants `one-follower-settles-a-version` and `any-follower-place-settles-a-version` within 500 seeds. 100,000 seeds pass without them.
