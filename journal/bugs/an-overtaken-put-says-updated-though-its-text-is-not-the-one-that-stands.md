# An overtaken put says `updated`, though its text is not the one that stands

**Narrowed, and still open. Found by** a tester, a model. The case has this file's name.

**How it showed.** Two clients put the same new ids while a third read them, and one coordinator was paused for 0.1 to 0.3 s. Its put said `updated`, the other said `created`, and the other's text stood.

**Cause.** The overtaken put arrived just ahead of its rival, and a reader was shown it. It could then not be stored again after the rival, which had been cleared to say `created`.

**Fix.** A replica that has a write ahead of its rival calls it challenged. A reader then needs a ballot, and waits out the rival's lease of 100 ms. The rival arrives, nobody has seen the first put, and it is stored afresh.
That alone did not pass the case. A put also gave up asking once its rival was in the replicas' logs, though it is void only once that is in their indices too. It now asks again.

**What is left.** If the rival is held up for 100 ms too, the reader must go on, since that coordinator may be dead. The same holds if a conditional write rests on the put, or a replica has forgotten its claim. Once the put was shown, the only true answers are `created` for it and `updated` for the rival. The two coordinators hear different majorities, so to agree on that they need a consensus on each overtaking.

| option | against it |
| --- | --- |
| Store it again all the same | A reader sees one, two, one, from two writes. |
| Answer 500 | The write is durable, and a retry would make it twice. |
| Have the reader wait for the rival without end | A dead coordinator then blocks reads. |
| A ballot for every write, as in a routed index | A busy id is 3.5 times slower. And a put that finds only later writes still cannot tell whether they built on it, unless versions keep their history. |

The case used to fail within 23 to 109 pauses. It now failed at the 1,530th, while a build shared its four cores. docs/promises.md allows this answer.

**Tests.** `OvertakenWritesTest.aReaderWaitsForTheRivalOfAnOvertakenPut` and `aPutThatArrivesJustAheadOfItsRivalComesAfterIt`. `evenIfTheRivalIsHeldUpToo` is marked `@KnownBug`.

**Cost.** A `GET` of such an id waits for up to 100 ms.
