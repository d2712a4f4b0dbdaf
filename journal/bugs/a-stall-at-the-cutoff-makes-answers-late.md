# A stall at the cutoff made answers late

**Found by** developers, models, in benchmarks and in the checker's runs: answers came after their deadline on cold nodes, in collections and under overlapping faults.

**Cause.** A search that lacks a shard is answered at its cutoff, 25 ms before its deadline. Any longer stall of the coordinator just then makes it late.
The margin grew only while searches were refused, though a coordinator that is cold, collecting or short of processors stalls again and again.

**Fix.** The coordinator measures how late its ticks come. Searches end earlier by the longest stall of the last 5 to 10 s, up to a quarter of their time.

**Wrong guess.** At first every stall counted. One long pause, which no margin could absorb, then cost answers for 10 s, and `DeadlineUnderFaultsTest` failed. Stalls of over 150 ms no longer count.

**Cost.** After a stall, a search that needs between 170 and 225 ms may be partial.

**What is left.** The margin has [since been widened](answers-wait-behind-a-flood-and-a-collection.md), and this addition is now up to a fifth. A first stall of over 50 ms, and any of over about 90 ms, can still make an answer late. No process answers while it is stopped.

**Test.** `RoutingTest.aCoordinatorThatKeepsStallingAnswersEarlierUntilItHasStopped`.
