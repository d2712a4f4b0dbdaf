# A hang-up over TLS was not seen, and its put undid a delete

**Found by** a tester, a model. Python's asyncio gives up by sending `close_notify`, and keeps its socket until the server answers that. Eight such puts lay at a paused node while their ids were deleted elsewhere. All eight documents came back.

**Cause.** The node asked the kernel whether the socket was open, and it was. It also ignored the end of TLS once it had read it.

**Fix.** The end of TLS ends the connection's requests at once, as does any other close by the node, which over TLS takes a while to reach the socket. And since the kernel cannot show that end, a write over TLS asks on the connection's event loop, once the socket holds no unread byte.

**A wrong guess.** That letting the loop run one round would do, as it did without epoll. A round serves only 32 sockets, and after a pause far more are ready. Netty cannot tell whether a socket has unread bytes, so `UnreadBytes` asks the kernel.

**Cost.** Over TLS each batch of a write's call goes to the event loop and back. Plain HTTP pays nothing.

**Test.** `HangUpOverTlsTest`.
