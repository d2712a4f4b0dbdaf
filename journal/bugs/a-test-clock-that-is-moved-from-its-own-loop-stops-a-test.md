# A test clock that is moved from its own loop stops a test

**Found by** a whole run of the tests.

**How it showed.** `ExportTest.aSlowPageIsStillFilledUp` timed out, once in about 200 runs.

**Cause.** Its hook ran on the socket's loop whenever the list had been read before the next step was attached. `ManualClock.advance` waits for that loop, which Netty refuses with an exception. A search that fails so is answered at its deadline, which a manual clock never reaches. The product does not hang. The first guess, a deadlock on the fake's lock, was wrong: no thread was waiting.

**Fix.** On its own loop the clock jumps.

**Test.** The same test, unchanged. In 500 runs it passed each time, and took that path once.

**Cost.** None.
