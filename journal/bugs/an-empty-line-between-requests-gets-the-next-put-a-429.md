# An empty line between requests got the next put a 429

**Found by** the tester of the HTTP fixes, a model. A client sent CRLF apart from the body before it, was idle for 11 s, and got 429 for its next put. f9b1651 stores it.

**Cause.** `Holdups` lies below TLS, and took any bytes for the start of a request. The idle time then counted as a gap in that request.

**Fix.** It also looks at the text above TLS. Nothing but empty lines since the last request leaves the connection idle. No cost.

**Test.** `HangUpTest.anEmptyLineBetweenRequestsBeginsNoSilence`, which failed first.
