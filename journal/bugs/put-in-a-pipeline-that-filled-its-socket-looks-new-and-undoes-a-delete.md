# A put in a pipeline that had filled its socket looked new, and undid a delete

Case: `put-in-a-pipeline-that-filled-its-socket-looks-new-and-undoes-a-delete`. Found by the tester of the fixes to HTTP, a model.

**How it showed.** Twelve connections pipelined puts at a node that was cut off. What had no answer for 10 s was deleted elsewhere, while the connections stayed open, as a relay's would. Of 4,700 such documents, 250 or more came back when the cut healed, in each of five runs.

**Cause.** A request is [dated from when its socket was last emptied](pipelined-write-lands-after-its-client-gave-up-and-undoes-a-delete.md), and one short read counted as that. But a full socket holds its sender back, whose old requests then come as if new. Only [reading ahead](steady-pipeline-gets-429-for-every-put-and-delete-after-9-s.md) allowed for this, and it needs room.

**Fix.** Once a pipeline has been left unread for 1 s at a stretch, its date moves only after 500 ms of unbroken reading. No document came back in three runs.

**What failed.** Applying that to every stop, however brief, gave 429 to steady pipelines of 240 kB bodies, which often wait for room.

**Cost.** After such a stall, a pipeline that keeps waiting for room may get 429 for writes that have not waited 9 s.

**Not covered, and not tried.** A sender that holds over 9 s of writes, at a node that has no room to read ahead and never stops for a whole second.

**Tests.** `HoldupsTest.anEmptySocketAfterAStallDoesNotShowThatItsSenderHeldNothingBack` and `briefStopsDoNotAddUp`.
