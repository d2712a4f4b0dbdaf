# Behind nginx over TLS, a bulk that was cut off looks like a whole 200 (open)

**Found by** the tester of the HTTP fixes, a model, while checking the fix of behind-nginx-a-bulk-cut-off-by-a-restart-looks-like-a-whole-200 on a cluster with credentials. With `proxy_pass https://...` and nginx 1.22's default of HTTP/1.0, a node that stops in a slow bulk leaves its client a whole 200 with nothing but spaces in it. A client that parses the JSON notices. One that reads only the status does not.

**Cause.** The early answer over HTTP/1.0 ends with its connection, and this nginx takes a reset of a TLS connection for a clean end.

**Tried.** Resetting the connection without the goodbye of TLS. A direct client sees the reset, but nginx still ended the answer cleanly.

**Not tried.** A length cannot be given beforehand, since an item can carry a receipt of any earlier takedown. HTTP/1.0 has no chunks. Sending no early answer would bring back slow-bulk-behind-nginx-is-silent-and-is-stored-twice, which stores documents twice and misleads every client. `proxy_http_version 1.1` avoids both, and docs/overload.md says so.

**Test.** `EarlyAnswerOverTlsTest.theAnswerSaysWhereItEnds`, marked `@KnownBug`.
