# An override went by a follower's picture

A lead of an earlier fixer, a model. Another showed it on real nodes.

**How it showed.** The two followers were cut off from two data nodes, and the coordinator from the leader. All three replicas served, and writes succeeded.
`override trust` declared those two replicas lost, and they had to recover. They did so before its last step, in 70 ms, so nothing was overridden. A larger shard would have been.

**Cause.** The command took the best status that had come within 100 ms. Each controller has its own picture of who is up, and a leader need only be late for a follower's to count.

**Fix.** `override trust` and `override wiped` wait up to 1.5 s for the leader's own answer, and get 400 without it.

**Cost.** A coordinator that is cut off from the leader takes no override. Any other does.

**What we did not choose.** Counting a node as up if any controller hears it would also cover a leader that alone is cut off from two replicas. But a follower notices a death a little later, and an override sent just as the status asks for it would then do nothing.
We left that to the operator, and [later took it back](an-override-goes-by-one-controllers-view.md).

**Test.** `InspectionsTest`. Its cases need the new method, so only the real nodes were seen to fail first.
