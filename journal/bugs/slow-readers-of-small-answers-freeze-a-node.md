# Slow readers of small answers froze a node

**Found by** the stress tester, a model. 300 connections each pipelined 64 reads of 243 KB and read slowly. The node ran out of direct memory, and answered nothing.

**Cause.** An answer of up to 256 KiB was in no budget, and each connection could have 32 of them. Larger ones were charged by an estimate, which left out `pretty`, sort keys and receipts.

**Fix.** Every answer takes a share of an `AnswerBudget`, which `ChargedOutput` grows as the real bytes are written. A read's answer of over 16 KiB is refused when there is no room. While half of the room is taken, pipelined reads run one at a time. Searches have a budget apart. An answer to a write cannot be refused, so its request keeps its room until it is sent.

**Cost.** A few atomic updates for each answer. An indented answer of over 16 KiB is written by a worker. Answers may hold twice as much as before, since there are two budgets.

**Tests.** `SlowClientTest.answersOfAnySizeThatAreNotReadStayWithinTheBudget`, `ResponseSizeTest.anAnswerThatIndentingTakesPastTheLimitIsRefused`.
