# A long request waited for a worker past its timeout

**Found by** testers, models. While a lane's workers were busy, a search of over 16 KiB whose body named a `timeout` waited without limit, even if its URL named a short one. A gzipped search got 429 at the default timeout, whatever its body asked for. A long write waited past the `timeout` of its URL.

**Cause.** The server knew only whether a body held the word `"timeout"`, and then set no timer. It did not see into gzip. Only searches had a timer.

**Fix.** `TimeoutScan` reads the value from the outermost objects as the body arrives, unless the URL overrules it. A gzipped search is inflated by threads of its own before it waits for a worker. Any other request with a `timeout` in its URL is refused then, if no worker has taken it.

**Cost.** A gzipped search passes through one more thread. While all four of those are busy, it is held to the default timeout.

**Tests.** `LanesTest.aSearchWaitsForAWorkerOnlyWithinTheTimeoutThatCounts`, `aGzippedSearchWhoseBodyAsksForMoreTimeWaitsForAWorker` and `aWriteWaitsForAWorkerOnlyWithinItsTimeout`, and `TimeoutScanTest`.

**A write that names no `timeout`** was left without a timer at first, since its default depends on its body. Single writes and `_mget` now give their route that default, by the size of the body as it was sent. So a gzipped one, or an `_mget` of thousands of ids, may be refused before all of its time has passed. `LanesTest.soDoesOneWithTheDefaultTimeout` shows it. A bulk that names none waits, as the manual says.
