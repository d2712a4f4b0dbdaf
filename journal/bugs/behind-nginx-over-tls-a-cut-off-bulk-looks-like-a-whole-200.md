# Behind nginx over TLS, a bulk that was cut off looked like a whole 200

**Found by** the tester of the HTTP fixes, a model, while checking the fix of behind-nginx-a-bulk-cut-off-by-a-restart-looks-like-a-whole-200 on a cluster with credentials. With `proxy_pass https://...` and nginx 1.22's default of HTTP/1.0, a node that stopped in a slow bulk left its client a whole 200 with nothing but spaces in it.

**Cause.** The early answer over HTTP/1.0 ended with its connection, and this nginx takes a reset of a TLS connection for a clean end.

**Fix.** Over TLS the early answer is sent in chunks even to HTTP/1.0. nginx reads them, and reports an answer whose last chunk is missing as broken. That was checked with real nodes, for SIGKILL and SIGTERM.

**What failed, or was rejected.** A reset without the goodbye of TLS did not help. A length cannot be given beforehand, since an item can carry the receipt of any earlier takedown. Without an early answer, slow-bulk-behind-nginx-is-silent-and-is-stored-twice would be back.

**Cost.** HTTP/1.0 has no chunks, so this departs from the standard. A client that speaks it over TLS and cannot read them gets an answer to a slow bulk that is not JSON. That is a loud failure, where the other was silent.

**Tests.** `EarlyAnswerOverTlsTest.theAnswerSaysWhereItEnds`. `aNodeThatStopsLeavesOutTheLastChunk` replaces the test that such a node resets the connection, since the missing chunk is now the sign.
