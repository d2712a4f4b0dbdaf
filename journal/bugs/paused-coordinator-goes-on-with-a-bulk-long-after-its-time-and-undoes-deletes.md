# A coordinator that woke from a pause went on with a bulk whose time had run out

**Found by** a tester, a model, with the stock npm client on its defaults. A coordinator's machine froze for over 30 s in the middle of a bulk. The client sent the bulk elsewhere and then deleted its documents. When the coordinator woke, 3,827 of them came back.

**Cause.** A reply from before the pause could be handled ahead of the overdue timer. It counted as progress, and started the bulk's time again.

**Fix.** Progress extends no deadline that is spent. The limit of 25 s on [a bulk that stands still](stock-client-resends-a-bulk-and-the-first-try-lands-after-a-partition.md) covers bulks whose own time is longer than the pause.

**Cost.** A pause that outlasts a bulk's patience now always ends it, where that used to be a race.

**Test.** `LateWriteTest.aLoadWhosePatienceRanOutInAPauseIsNotRevivedByRepliesFromBeforeIt`.
