# Behind nginx, a bulk that a restart cut off looked like a whole 200

**Found by** the tester of the HTTP fixes, a model. A node got SIGTERM or SIGKILL in the middle of a slow bulk that came through nginx. `curl --fail` exited 0 with a 200 whose body was two spaces, and 2,313 of 4,000 documents were stored. f9b1651 gave a 502.

**Cause.** The fix of slow-bulk-behind-nginx-is-silent-and-is-stored-twice answers HTTP/1.0 early, with a body that ends at the close. It reset the connection only when the handler failed. Any other close, such as that of a node that stops or dies, told nginx that the body was whole. Over TLS the node's goodbye did so even before a reset.

**Fix.** `UnfinishedBody` sets `SO_LINGER` to 0 from the early head until the last byte has been written, so that the kernel resets the connection even if the process is killed. That is not enough for nginx over TLS: see behind-nginx-over-tls-a-cut-off-bulk-looks-like-a-whole-200.

**Cost.** Two system calls for each slow bulk over HTTP/1.0.

**Test.** `HangUpTest.anEarlyAnswerOverHttp10IsResetIfTheNodeStopsBeforeItIsWhole`. SIGKILL was checked with real nodes behind nginx, and has no test in the build.
