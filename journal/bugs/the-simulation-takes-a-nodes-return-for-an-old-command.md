# The simulation took a node's return for an old command

**Found by** the simulation, in one of 1,000,000 small seeds at c7ce977c: `simulation/simulate --trace 928446`. The fault was in the check, not in the cluster.

**How it showed.** `COMMANDS_KEEP_THEIR_ORDER` said that a repeated change of a setting had taken effect again. The setting was unchanged.

**Cause.** `OldCommands` repeats a command, waits 10 ms, and compares the settings and who is draining. Node d was drained, had long been silent and had an empty disk.
In those 10 ms it was dropped from the list and joined as a new node, as it may. The check excused nodes that left or joined, but not one that did both.

**Fix.** It looks at the list after every step, and compares the nodes that stayed on it. No command that it repeats takes a node off the list.

**Test.** The seed passes on c7ce977c with only this change to the check. With the controllers' guard removed, the comparison of who is draining still fails within 8 seeds.
