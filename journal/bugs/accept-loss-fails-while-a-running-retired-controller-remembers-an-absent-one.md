# `accept-loss` fails while a running retired controller remembers an absent one

**Open, with no test in the project. Found by** a tester, a model, who attacked [going on from a retired log](../going-on-from-a-retired-log.md). The case has this file's name.

**How it showed.** After `controllers set c4 c2 c3`, the retired c1 kept running. c2 and c3 started on empty folders, and c4 stayed lost. The override got 400 at every node until c1 was restarted.

**Cause,** by reading. `Readmission.votersOfBestLog` counts c4's old answer, so c1 goes by other voters than c2 and c3 do, and `LossOrder.widen` leaves it out.

**Untried.** The `Prospect` could name the voters that an accepted loss would go by.
