# One slow node emptied most answers at a low rate

**Found by** the history tester, a model. At under two queries a second, eight answers in nine had no hits once the saved hedges were spent.

**Cause.** A slow node was avoided for 0.5 s, so at a low rate it was tried more often than the budget earned hedges. A hedge that was refused did not
mark the node at all.

**Open.** Its test is marked as a known bug.

**Test.** `SlowReplicaTest.aSlowNodeCostsNoAnswerAtALowRate`, in simulated time.
