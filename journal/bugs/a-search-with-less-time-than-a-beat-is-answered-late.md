# A search with less time than a beat is answered late

**Open. Found by** the simulation, when it first ran with a beat. Its workload has since drawn no `timeout` below the beat's period.

**Cause.** On a busy node, `QueryBatcher` takes up searches only at each beat, of up to 20 ms, and a search has no timer until then. Letting a short deadline skip the beat would fix it, and was not tried.

**Test.** `BeatTest.aQueryWithLessTimeThanABeatIsAnsweredWithinIt` is expected to fail. A search with 5 ms is answered after 19.
