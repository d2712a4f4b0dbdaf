# A node kept threads that it did not use

**Found by** CI, which refused c7ce977: `GeneratedDataTest.theTopTwentyEqualsBruteForce` allows a node fewer than 100 threads, and counted 100.

**How it showed.** The test had passed in every run before. Sampled twice a second on 32 cores, a node had 94 to 105 threads, and 98 or 99 when the test looked.

**Cause.** Each fix that added a pool added a thread for good. The index kept an idle thread for five minutes, and the disks for ever. Two threads did nothing but look at an empty list of unreadable files.
Every connection that was being opened took a thread to look up its address, even a numeric one, which is a thread for each peer at a start.

**Fix.** Idle threads of those pools end after 5 s. The retries of unreadable files begin with the first such file. A numeric address is not looked up. The same samples now show 76 to 93. The test is unchanged.

We thought of sizing the nodes of `cluster up` for fewer cores, which would have hidden the cause.

**Cost.** The first work after a quiet spell starts a thread, which has its parent's priority for up to a second. It was not timed.

**Tests.** That one, `WorkersTest.aThreadWithoutWorkEndsThoughAChoreMayBeNeededLater` and `TcpNetworkTest.aNumericAddressTakesNoThreadToLookUp`. The last two were written with the fix.
