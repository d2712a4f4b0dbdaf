# A slow bulk behind nginx was silent, and was stored twice

**Found by** the tester of leads, a model. Through nginx, a bulk of 4,000 documents on slow disks sent nothing for 10 s. Its client sent it again, and about 7,000 were stored.

**Cause.** nginx speaks HTTP/1.0 to the node by default, and the early answer was sent only in chunks, which need HTTP/1.1. With its default buffering nginx would also have kept the spaces.

**Fix.** `EarlyAnswer` answers HTTP/1.0 early too, with a body that ends at the close, and sends `X-Accel-Buffering: no`. A failure after the early 200 resets the connection, since a plain close would now look like the body's end.

**Cost.** A slow bulk over HTTP/1.0 ends its connection.

**Test.** `HangUpTest.aSlowBulkOverHttp10IsAnsweredEarlyAndAsksNotToBeBuffered`.
