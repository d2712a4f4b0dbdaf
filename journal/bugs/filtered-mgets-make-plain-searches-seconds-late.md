# Filtered `_mget`s made plain searches seconds late

**Found by** the stress tester, a model. Beside 16 clients of `_mget`, every search for 20 filings was late, and was then refused.

**Cause.** All long reads shared four threads and one queue. A search's due time was looked at only when its turn came.

**Fix.** Each `Lane` has its own workers, and searches are a lane. While a search is with its workers, to be parsed or written, a timer on the event loop answers 429 at its deadline and takes it out of the queue.

**Cost.** Up to 28 worker threads where there were 12. Idle ones end. A gzipped search that names a longer `timeout` only in its body is refused if no worker inflates it within the usual one.

**Tests.** `LanesTest.aSearchIsAnsweredInFullWhileTheWorkersOfAnotherLaneAreBlocked` and `aSearchIsRefusedAtItsDeadlineWhileItsOwnWorkersAreBlocked`.

**Since then.** A gzipped search is [inflated by threads of its own](a-long-request-waits-for-a-worker-past-its-timeout.md).
