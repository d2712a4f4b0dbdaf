# Erasure starved on full cores

**Found by** the promise checker: `taskset -c 0,1 bin/test promises promises-with-relays`. Four nodes filled two cores, and health said for minutes that erasure was overdue. Both runs failed `PROGRESS` before their first fault.

**Cause.** Flushes, merges and commits ran at niceness 10, and the loops at -5. In three minutes each waiting thread of upkeep ran for 0.15 to 0.55 s, and waited for a core for 34 to 151 s. A late pass stopped resting, which gained it nothing.

**Fix.** `Eraser.haste` rises from 0 to 1 between a quarter and half of the time that a pass has. `Priorities` moves every thread that a pass can wait for by as much, up to the level of the loops.
A process that may not raise a priority could not undo the lowering. It finds that out at its start, and leaves those threads level with the searches.

| trial, one run each | outcome |
| --- | --- |
| Upkeep raised to -5 from outside, after over two minutes of yellow | Green 45 s later, and the run passed. |
| Each thread of upkeep raised until it has a tenth of a core | The run passed, but its healing took 230 of the 240 s allowed. It also takes that share when nothing is due. |
| Raised by the pass's own deadline | Chosen. Both runs passed, and took 135 and 177 s. Most searches are still late or partial there: the load is far above what two cores serve. |

**Cost.** Searches yield to merges while a pass is late: by default, one that has run for over 450 s. Without `LimitNICE` they always share the cores with merges as equals, though merges still rest. Neither was timed.

**Superseded text** has a day, and was raised only while a pass waited for it. That was read in the code, and not run. Now `DeadTextClock.haste` rises between its 21st and 22nd hour, raises the same threads, and ends the merges' rests. It is 0 while no merge can take that text, as for want of room, or searches would yield to other merges for ever. A node that returns after a day therefore rewrites ahead of its searches. `DeadTextClockTest` shows the rule. No real node was run for that long.

**Tests.** `PrioritiesTest`, `EraserTest.aPassIsInFullHasteWithHalfOfItsTimeLeftAndNoLongerOnceItEnds`, and the two runs above.
