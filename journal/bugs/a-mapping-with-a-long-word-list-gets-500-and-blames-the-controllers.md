# A mapping with a long word list gets 500 and blames the controllers

**Found by** an outside tester, a model (case `a-mapping-with-a-long-word-list-gets-500-and-blames-the-controllers`). 90,000 stop words caused 11 elections in 5 s.

**Cause.** Ratis refuses an entry over its appender's buffer, here 2 MiB, and its leader then steps down. The coordinator sent the command to each new leader. Smaller commands could also pass that size by sharing an entry.

**Fix.** `Submissions` refuses any command that no entry holds, and names both sizes. `Proposals` gives a large command an entry of its own, and drops one that an older node sends too large.

A larger buffer was not tried. Controllers of the last release have the same limit, and an entry must arrive within an election's 150 ms.

**Test.** `LargeCommandsTest`.

**Left.** The manual allowed definitions of 4 million characters, which never worked. It now gives the real limit. Reaching the other needs a mapping that stores each list once.
