# A put abandoned behind nginx can undo a write that follows at once (no fix is possible)

**Open. Found by** a tester, a model, for 4 of 37,081 ids. On a busy machine I sent puts through nginx, hung up within 4 ms, and at once deleted each id at another node. 119 of 9,104 came back. Without nginx, none of 16,044 did.

**Cause.** nginx passes a hang-up on only when it next runs. Until then the node sees an open connection, and the delete can get its stamp before the put does. With the node paused until nginx had caught up, none of 146 came back, so nginx does pass the hang-ups on and the node does notice them.

**Why it is not fixed.** A proxy that has not yet run sends the node just what one with a waiting client does. Waiting before each write would only move the race, since nothing bounds the proxy's delay. The manual lists this under what no server can know. External versions prevent it.

**Test.** That of [a put that a proxy holds](a-put-that-a-proxy-holds-undoes-a-later-delete.md), which is the same race with a longer delay.

**Since then.** It counts as a form of [a put that a proxy holds](a-put-that-a-proxy-holds-undoes-a-later-delete.md), which is among the README's limits.
