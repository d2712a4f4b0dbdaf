# A long pause closed uploads that had never stalled

**Found by** a tester of fixes, a model, from a developer's lead. Case: `a-long-pause-closes-uploads-that-never-stalled`.

**How it showed.** 200 clients each sent a line of a bulk every second, and their node was paused for 33 s. It then closed 198 of the connections without an answer. Nothing was lost, since none of those bulks had begun.

**Cause.** The idle timers ran before the loop had read what came during the pause, and the silence was taken for the clients'.
The short rounds of reads were suspected, but `059159c9` has none and closed all 200.

**Fix.** No connection is closed as stalled until its loop has run for 2 s after a pause, which is how long it is given to read every socket.

**Cost.** A client that did stall, and whose time runs out in a pause or those 2 s, is closed 30 s later.

**Test.** `SlowClientTest.aPauseOfTheServerIsNoStallOfItsClients`.
