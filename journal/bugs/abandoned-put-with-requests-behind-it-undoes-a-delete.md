# An abandoned put with pipelined requests behind it undid a delete

**Found by** a tester, a model. A client pipelined a put and 60 reads of 8 KB to a paused coordinator, hung up, and deleted the document elsewhere. When the coordinator woke, 5 of 5 such documents came back, with epoll and without.

**Cause.** The node stops reading behind 32 requests, or behind a body that waits for room. Without the kernel's word it learns of a close only by reading up to it. And once the socket's buffer is full, the close stays on the client's machine behind the unsent bytes, so the kernel here calls the connection open too.

**Fix.** A write that has requests behind it sends its client a byte, waits for a reset to come back, and sends another, which then fails. Every answer begins with `HTTP/1.1 `, so `StatusLineAhead` can send those bytes before the status is known. A bulk that has used them up sends spaces. The wait is two round trips by the kernel's measure, or 20 ms where it gives none.

**Not reproduced.** A lone write without epoll was reported too, and its hang-up was noticed. So was an event loop that spins for a pipelining client: six ways of pipelining left the loops idle.

**Cost.** Each pipelined write but the last takes two more packets and that wait, which is 0.1 ms on loopback. Without epoll, a client that is over 20 ms away can still hang up unnoticed in this way.

**Test.** `PipelinedWriteTest`.
