# Two slow nodes of three cost the first searches

**Found by** the developer who fixed [the slow rack](bug-a-slow-rack-is-not-hedged-and-answers-have-no-hits.md), a model, in simulation. That fix brought it in.
When two nodes of a cluster of three turn slow together, a search that reaches both has no hits. Later searches find the third node.

**Cause.** A search with no answer is repeated only once there, so that a costly query is never tripled. Until a node answers, the two cases look the same.
The old code tried every replica, and so tripled each costly query on three nodes.

**Open.** The fix is kept, since the faults that it cures took only one slow node or rack, and lasted as long as that did.

**Test.** `RoutingTest.theOneSoundReplicaIsFoundByTheFirstQuery`, marked as a known bug.
