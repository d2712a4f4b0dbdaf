# A pipelining client that stopped reading blocked all large uploads for ever

**Found by** the tester of clients, a model. One connection sent 30 bulks and read no answer. Other clients' bulks, large puts and lists of takedowns then got no answer at all.

**Cause.** Its unread answers kept its next bulks from starting, and those held all the room. Its last body then waited for that room, and the stall timer took any wait for room for the server's own work.

**Fix.** `Exchange` now owns a request until its answer's last byte has left, and gives back all its shares in one place. A connection with an unsent answer that moves nothing for 30 s is closed, whatever else it waits for.

The same kind had two leads: a sender that trickles can be the only one that is read, and a reader that trickles keeps its room without limit. `LeastRate` closes a client that moves under 64 KiB a second for 30 s, but only while it holds room that another is denied. A least rate for everyone would have cut off slow clients that harm nobody.

**Cost.** A write holds its room a little longer, until its answer is sent. Each connection is looked at every 30 s.

**Tests.** `SlowClientTest`. `Served.close` checks after every HTTP test that all budgets are at zero.
