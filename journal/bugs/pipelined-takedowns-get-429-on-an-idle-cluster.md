# Pipelined takedowns got 429 on an idle cluster

**Found by** the tester of the clients, a model. Of 3,000 takedowns pipelined on one connection, 62 to 88% got 429, and the one that began with a moment left got a 500 or a 503. Deletes and puts fared alike. The case is `pipelined-takedowns-get-429-on-an-idle-cluster`.

**Cause.** One read brings hundreds of small requests, and all were dated then. Writes run one at a time, so those behind 2 s of their own connection's work had no time left.

**Fix.** A write's `timeout` begins when the answer before it has been given. Its silence still counts from its arrival, since a pause may lie in that wait, so a put or delete that is over 9 s back in its pipeline is still refused. A takedown never is. Reads keep their deadline from arrival.

**Cost.** A pipelined write may be answered later than its `timeout` after it was sent. In an outage each waits out its own.

**Test.** `PipelinedWriteTest.theTimeoutOfAWriteBeginsWhenItsTurnComes`, which failed first, as did the case.
