# A client's own gaps get its put a 429

**Found by** the tester of the HTTP fixes, a model. `curl --limit-rate 20k -T` sends a document of 300 KB as 64 KiB every 3 s, and gets 429 each time: "the write waited for so long that its client may have given up". f9b1651 stores it. Nothing is lost, and a bulk at that rate is stored.

**Cause.** Since the fix of write-whose-upload-stalled-behind-haproxy-lands-later-and-undoes-a-delete, `Holdups` adds up every gap of 2 s or more as silence.

**Why it stayed open.** The node cannot tell a client's bursts from a link that is cut several times behind a proxy. Counting only the longest gap would let an abandoned put undo a delete over such a link, which is worse.

**Tried.** Probing such a client with five `100 Continue`s, as a bulk is probed with spaces, on a mock server. Directly and behind HAProxy 2.6 it worked: curl, Python and Node got their 201, and a client that had gone showed after two probes. Behind nginx 1.22 with `proxy_http_version 1.1` all three hung while the put was stored, and the released Java client takes a 1xx for the answer. Both are worse than a 429. TCP keepalives during a gap would show that the link to the nearest peer is up, but not that the link beyond a proxy is, so they would give up cuts that are caught today.

**Built and taken out.** Commit `1951959e` sent those keepalives, and of the gaps in which they were answered counted only the longest. `curl --limit-rate` got its 201. But a tester, a model, put HAProxy 2.6 with its defaults before a node, and stalled the client's link three times for 4 s. The client gave up after 10 s and deleted the id: 8 of 8 documents came back, and none with `6880e6d3`. A 429 loses nothing, so the gaps add up again.

**Fixed** by no longer asking whether the client is there. A late put does harm only if it replaces something later. So `SlowPuts` reads the id at the first gap, before any client has given up,
and a put that silence would refuse is stored on condition that it follows that very version.
It still gets 429 if it has no id or has an external version, or its index does not exist yet.

**Two ways in which that fix, `c7ff1e83`, undid deletes.** A tester, a model, found both on three processes.

| input | came back | cause | now |
| --- | --- | --- | --- |
| Bytes trickle for 8 s, and then come at 12 s and 30 s. The delete is at 10 s. | 40 of 40 | The first read had to end within 9 s of *silence*, which leaves out time in which bytes come. So it read the delete, and the put followed that. | The 9 s count from the request's start. |
| A put with an external version, and a plain delete within 9 ms of its last byte | 18 of 40 | It can take no condition, so the id was only read again before it. Its number then beat the delete. | 429, as in `6880e6d3`. |

The same race with a plain put brought back none of 40.

**A third way.** The id was read only when the first gap *ended*, on the guess that no client gives up within 9 s. A delete before then was read, and the put followed it.
`6880e6d3` refused every such put, and the manual excuses only a cut that began before the request's first byte. `HangUpTest` showed it for deletes from before the head to 2.4 s after it.

| rule | verdict |
| --- | --- |
| Read at the head | It only shrinks the guess, to the time of one read. And many clients send the head apart, so each of their puts would pay for a read. |
| Compare the deletion's time with the request's | Stamps are logical, and no promise may rest on a clock. |
| Never follow a deletion after a long silence | No guess, but a slow client could never create a deleted id again. |
| **Follow a deletion only if this node had read it before the request began** | Chosen. The first try gets 429 and leaves a note of the version, so the next at that node is stored. |

The read now begins once the body has lagged for 100 ms. A document that it finds within 1 s of the start counts as older than the request. That guess can lose a *put* of that first second, and never a delete. It has [since been replaced](a-slow-abandoned-put-replaces-a-put-of-its-first-second.md).
The condition also binds every put that takes 2 s, silent or not. Earlier releases stored one that trickled, whatever had been written meanwhile.

**Tests.** `HangUpTest.aPutThatItsClientSendsInBurstsIsStored` and `aPutWithGapsUndoesNoDeleteThatItsClientMadeAfterGivingUp`. The latter replaces a test that wanted a 429 for the gaps alone. `aPutThatTricklesBeforeItsGapsUndoesNoLaterWrite` has the trickle, and `aPutWithGapsUndoesNoDeleteHoweverEarly` the third way.
