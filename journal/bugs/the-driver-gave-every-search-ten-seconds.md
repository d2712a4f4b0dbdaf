# The driver gave every search ten seconds

**Fixed. Found by** a developer, a model, who wondered why an overloaded cluster answered after 10 s and refused so little.

**Cause.** `1a2b78b5` gave the driver's first request, which asks a cluster what it is, a `timeout` of 10 s. The measured searches were built from the same text.
Answers were still judged against 250 ms. But a search with a long timeout takes a fortieth of a place in the window, so the cluster shed almost nothing, and a short overload became a lasting one.

**What it spoiled.** Every run of `bench` from `1a2b78b5` until this fix: the comparisons of `63d50fd7` and `da8f02bc` with `f9b1651`, those under a memory limit, and one in which `6880e6d3` was 1.7% good under faults.
That last figure is unfair to `6880e6d3`, which was told that it had time.

**Test.** `BenchCommandTest.measuredSearchesHaveTheClustersOwnDeadline`.
