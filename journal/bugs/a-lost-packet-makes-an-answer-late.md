# A lost packet makes an answer late

**Found by** the benchmark. While a rack lost 2% of its packets, 99.82% of searches were good.

**Cause.** TCP sends a connection's last packet again only after 200 ms or more.

**Fix.** On Linux 6.15 or later, a node's sockets lower that to 50 ms. Clients' sockets keep their system's setting. [The journal](../standing-in.md#cuts-and-lost-packets) has the figures.

**Test.** `SocketThreadsTest` reads the timeout at both ends of a connection.

**Cost.** A peer that acknowledges over 50 ms late gets some packets twice.
