# Many jobs with long queries killed the coordinator

**Found by** a tester, a model. Its case is `many-jobs-with-long-queries-kill-the-coordinator`.

**How it showed.** At 1,280 MB, some 60 throttled jobs with 1.7 MB of `terms` each filled the heap while the reserve read as free. One put of 18 MB then ended the node.

**Cause.** A body's tree was charged only while its handler ran. A job keeps the body, its tree and the parsed query until it ends.

**Fix.** `LocalJobs` charges each job and preview for its body's length and number of values, in a `QueryRoom` of its kind. Takedowns are refused only for other takedowns.

**Cost.** A node runs fewer jobs with long queries at once: at 4 GB, five of a kind with 260,000 values each, and all 32 with 40,000. A further one gets 429.

**Tests.** `QueryRoomTest`. Only the case shows that `LocalJobs` uses it.
