# A put that a proxy holds undoes a later delete (no fix is possible)

**Open.** A request with no reply is concurrent with all that follows. **Found by** the developer of the HTTP fixes, a model, as a lead, and shown on three real nodes behind HAProxy 2.6 with `maxconn 1` on the server line. A put waited in HAProxy's queue, its client gave up after 3 s and deleted the id at another node, and when the queue moved the document came back. With `option abortonclose` it did not.

**Cause.** HAProxy sends a queued request on although its client has closed, and keeps the node's side open. The node gets the same bytes, at the same times, as from a client that has just sent the put and is waiting.

**Why it is not fixed.** Only a write to the client would show HAProxy the hang-up, and a single put has nothing to send before its status. An interim response [breaks nginx and the released Java client](a-clients-own-gaps-get-its-put-a-429.md). A bulk could be probed, but with no sign of a wait every bulk would have to be, for 0.8 s each, and a put would still be open to it. The manual did not name this case among what no server can know, and now does. External versions prevent it, and it cannot undo a takedown.

**Checked by** the developer of the jobs' fixes, a model, who did not write the above. A plain socket stood behind HAProxy 2.6.12 with `maxconn 1`, and recorded what came of a queued put.

| the client | by default | with `option abortonclose` |
| --- | --- | --- |
| Waits | The put, and no close within 2 s | The same |
| Closes, or resets | The same bytes, and no close within 2 s | Nothing |
| Sends `Expect: 100-continue`, and closes | Nothing | Nothing |

**The argument stands for a node.** "Delete, then put" and "put, give up, delete, and the proxy forwards" give every node the same input, and need opposite results. These were weighed too:

| idea | why it is no fix |
| --- | --- |
| Refuse a put of an id that was written lately, now that replicas tell a version's age | It refuses an ordinary delete and put, and nothing bounds the proxy's wait. |
| Answer 429 once, or redirect, so that only a live client gets through | Two abandoned tries pass the first. Both fail any program that does not send again. |
| Have the Java client reset its connection | HAProxy forwards the put all the same. |

**Two parts claim too much.** A client can protect its own puts from this proxy with `Expect: 100-continue`, which the manual now says. The Java client does not send it: that costs each put a round trip, and helps neither a delete nor behind a proxy that answers it itself.
And probing every bulk is possible, so that is declined for its cost, and because a proxy that reads the whole answer first would pass the probe.

**Tests.** `HangUpTest.aPutThatAProxyHeldWhileItsClientGaveUpDoesNotUndoADelete` shows it, and is expected to fail. The test beside it shows that `if_seq_no` protects. For a time that one stood alone, which hid that an acknowledged delete is lost.
The same cause, a hang-up that has not reached the node, holds [behind nginx](a-put-abandoned-behind-nginx-can-undo-a-write-that-follows-at-once.md) and for [a sender that pipelines](put-in-a-pipeline-that-filled-its-socket-looks-new-and-undoes-a-delete.md).
