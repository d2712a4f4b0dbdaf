# Very large mappings unseated the controllers' leader

**Found by** a developer, a model, while checking [changes of several indices](a-change-of-several-indices-gets-400-and-changes-some-of-them.md). It has no script.

**How it showed.** Three nodes of 2 GB, each with every role, shared three cores, and a client kept adding fields. Giving 11 indices settings of 3.8 MB caused 15 elections in 25 s, and one of 109 puts got a 503.

**Cause.** Any change of any index sent each node the whole catalog, and so did each answer to a read until that had arrived. One such message took the node's whole budget for control messages, a 128th of its heap, until its peer had read it. Meanwhile all others were dropped, Raft's heartbeats too.

**Fix.** A delta leaves out the mappings and aliases that the node has (`Omissions`), from feature version 8. And a loop's control message of over 1 MiB, or less on a small heap, goes by the connection and the budget of bulk traffic.

Six mappings of 7.4 MB, which is all that such nodes allow, were created, edited and given an alias, beside puts, searches and two new fields a second. Each row is one run on four shared cores.

| | elections | messages dropped | searches partial or refused | creation; edit, s |
| --- | --- | --- | --- | --- |
| Before | 49 | 4,824 | 82 of 511 | 37; 17 |
| Both | 0 | 17 | 0 of 398 | 14; 7 |

**What failed.** We had guessed that applying such mappings kept a node from its heartbeats. One command for all the indices, and all their commands side by side, both ended in a 500, so they go in turn.

**Left.** A data node encodes its whole catalog file on the control loop, which then ran up to 0.2 s late. Raft has a loop of its own.

**Tests.** `HistoryTest`, and `TcpNetworkTest.aLargeControlMessageThatItsLoopHasYetToReadShutsOutNoOther`.
