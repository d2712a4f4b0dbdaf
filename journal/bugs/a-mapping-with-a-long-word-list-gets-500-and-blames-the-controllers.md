# A mapping with a long word list gets 500 and blames the controllers

**Found by** an outside tester, a model (case `a-mapping-with-a-long-word-list-gets-500-and-blames-the-controllers`). 90,000 stop words caused 11 elections in 5 s.

**Cause.** Ratis refuses an entry over its appender's buffer, here 2 MiB, and its leader then steps down. The coordinator sent the command to each new leader. Smaller commands could also pass that size by sharing an entry.

**Fix.** `Proposals` gives a large command an entry of its own. One that no entry holds is logged in `Piece`s of 256 KiB, beside other commands, and takes effect with the last. A read waits for an unapplied last piece, as for any change of the catalog. Until the feature version is 5, `Submissions` refuses such a command, and names both sizes.

The first fix always refused it. That lowered the manual's limit of 4 million characters to 2 MiB a mapping, which a review found.

| option | why not |
| --- | --- |
| A larger buffer | An entry must arrive within an election's 150 ms. |
| Storing each list once, or compressing | Different lists can still pass 2 MiB. |

Settings can now grow past 2 MiB, and a restore sends them in one request. So the body that creates an index may be larger, and settings that would not fit in it are refused.

**Test.** `LargeCommandsTest`, `PiecesTest`.
