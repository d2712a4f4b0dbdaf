# A flood makes a coordinator's refusals late

**Open. Found by** developers, models, in benchmarks, and traced by the fixer of the deadline, a model. [The record](../runs/overload.md#late-answers) has the counts.

**Cause.** A search must be read to be refused. While more come than the HTTP threads can refuse, they wait in the sockets, and a client that opens a connection for each adds to the work. No order of serving them helps, since every one needs an answer. A node of one core that is still compiling reaches that point at about a thousand searches a second.
A collection of over 50 ms makes responses late too. One took 100 ms, just after 9,000 connections were opened.

**What was tried.** [Short rounds, a wider margin and a rehearsed flood](answers-wait-behind-a-flood-and-a-collection.md) ended the late answers with hits as far as they were looked at, and most late refusals just after a restart.
A higher priority for the HTTP threads looked better in two runs without the rehearsal, and made no difference in two with it, so it was not kept. A second HTTP thread on a coordinator of two cores ended most of them there. A collector with shorter pauses was not tried.

Repeated runs show that those fixes made no more responses late, but [halved the searches that a saturated thread serves](short-rounds-halve-what-a-flooded-coordinator-serves.md).

[Stricter admission in a flood](../floods.md#on-real-processes) took the late responses at three and a half times goodput from 383 to 2,753 in 252,000 down to 12 to 757. It ended none of the causes above.

**Test.** `SearchApiTest.aSearchIsRefusedInTimeWhileItsLoopIsBusyWithOthers`, a known bug. It holds the thread up in place of a flood.
