# A put that a proxy holds undoes a later delete (no fix is possible)

**Open. Found by** the developer of the HTTP fixes, a model, as a lead, and shown on three real nodes behind HAProxy 2.6 with `maxconn 1` on the server line. A put waited in HAProxy's queue, its client gave up after 3 s and deleted the id at another node, and when the queue moved the document came back. With `option abortonclose` it did not.

**Cause.** HAProxy sends a queued request on although its client has closed, and keeps the node's side open. The node gets the same bytes, at the same times, as from a client that has just sent the put and is waiting.

**Why it is not fixed.** Only a write to the client would show HAProxy the hang-up, and a single put has nothing to send before its status. An interim response [breaks nginx and the released Java client](a-clients-own-gaps-get-its-put-a-429.md). A bulk could be probed, but with no sign of a wait every bulk would have to be, for 0.8 s each, and a put would still be open to it. The manual did not name this case among what no server can know, and now does. External versions prevent it, and it cannot undo a takedown.

**Test.** `HangUpTest.aPutThatAProxyHeldWhileItsClientGaveUpDoesNotUndoADelete`, which is expected to fail.
