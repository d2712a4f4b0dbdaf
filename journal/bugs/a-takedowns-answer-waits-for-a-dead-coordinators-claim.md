# A takedown's answer waits for a dead coordinator's claim

**Found by** a whole run of the tests, after takedowns had been given [a ballot](../one-receipt.md). No release had it.

**How it showed.** A coordinator died while it was creating a document. A takedown of that id was answered after 145 ms of simulated time, where the test allows 20.

**Cause.** A takedown's ballot comes with no claim on existence, so `Clearances` took it for a reader's, which must wait for a creation.

**Fix.** An urgent ballot, which only a write has, is no reader's.

**Test.** `OverlappingWritesTest.andNeverATakedown`, unchanged.
