# A GET marked an absent replica that had missed no write

**Found by** a tester, a model. One replica was paused while clients only read old documents. The other two were then killed. The one left had every write, and still answered no query until another was back. The answers said that they were partial.

**Cause.** A GET that heard from only two replicas could not know that the third had the version. So `Settling` stored it again and marked the third, or a later search there might show an older one. A 409 and a 410 did the same.

**Fix.** The replicas did know. A peer that asks for what follows a position has all that the log held there. `PeerPlaces` keeps those positions for each view, and `LatestChanges` bounds where an id last changed.
A survey's reply now says which versions both peers have. If both replies show the version and say so, it is on all three, and nothing is stored or marked.

An earlier try had such a GET make a weaker mark, which was unsafe after a move. This one changes no mark, and a move begins a view in which nothing is known yet.

That knowledge ended with its view, so a restart of one of the two brought the mark back. [`DecidedVersions`](../conditional-writes.md#deciding-in-the-background) now keeps it for good, and [in the log](../decisions-outlast-a-restart.md), so both may restart (`ReadMarksTest.norIfBothOthersHave`).

The replicas take seconds to learn that, so a version of the moment before one left still made a mark. Its coordinator now [tells them](../acknowledgement-notices.md) within 20 ms (`norForAVersionOfTheMomentBeforeItLeft`, which was marked `@KnownBug`, and `norForARefusalThatRestsOnOne`).

**Still open.** For a version of those last seconds the mark is still made after a second fault: its coordinator died as it answered (`ReadMarksTest.norIfItsCoordinatorDiedAsItAnswered`, marked `@KnownBug`), or both other replicas have restarted. So it is for any version if one of those restarted on a damaged log.
In the first case the two replicas hold exactly what they would if the write had never reached the third, where the mark is needed. Only a third round before each acknowledgement, or marks that name versions, could tell the two apart.

**Cost.** A byte for each id in a survey's reply, which earlier builds skip. 512 KB on each data node, and two updates for each logged change. None of it was timed.

**Tests.** `ReadMarksTest`. The simulation catches the mutants `one-follower-settles-a-version` and `any-follower-place-settles-a-version` within 500 seeds. 100,000 seeds pass without them.
