# An override went by one controller's view

Cases: `override-trust-goes-by-a-leader-that-is-cut-off-from-serving-replicas` and `accept-loss-is-advised-and-taken-while-a-majority-works`. Found by a tester, a model.

**How it showed.** A leader that was cut off from two serving replicas advised `override trust`, which revived a takedown.
A follower that restarted while cut off from the other two advised `accept-loss`. That seemed to do nothing, and stopped all seven nodes once the cut ended.

**Cause.** To one controller a cut link looks like a lost peer. Each wrote its own advice, and each override acted on one picture.

**Fix for `trust` and `wiped`.** A controller now sends `Advice` with the nodes that it would give up, and the node that asked words it from all the answers (`Absences`).
A majority must be able to tell who is up, and any one controller that hears the node has a veto. The same test guards the command.
We had [rejected that veto](an-override-goes-by-a-followers-picture.md) because a follower notices a death up to one roll call later than the leader.
So a controller vetoes only for a node heard in the last 1.5 s, two roll calls short of the 2 s after which the leader calls it away.

**Fix for `accept-loss`.** Raft needs a majority, so a minority never gains by the override. The waiting controller now needs a majority at hand, and their answers say whom they hear and whether they have a leader.
Any working majority shares a member with that one, so it is seen. A controller that only has to catch up used to take the override too, and no longer does.

| option | why not |
| --- | --- |
| Let the node that is asked refuse `accept-loss` if a leader answers it | Any node serves it, and the cut-off controller itself reaches no leader. |
| Let heartbeats tell a controller that the nodes have a leader | It misses a cold start with one cut link, in which nobody has a leader and nothing is lost. |
| A majority's vote on a replica, with no veto | A replica that one controller hears may be acknowledging writes. An operator who means it can stop that node. |

**Cost.** While a controller is away, an override waits 1.5 s for its answer. While there is advice, a status decodes every controller's list of nodes.

**Still the operator's to know.** Two replicas that no controller hears look lost, even if a coordinator reaches them.

**The old node.** A follower that lacks an upgrade's last entry can give a node of the older build its first state, and a node that had joined ignored every objection as meant for an earlier process.
We saw that by reading, and did not stage it on real nodes. The objection now names the feature version that it is about, and a node that speaks that one stops.

**Tests.** `InspectionsTest`, `ReadmissionTest`, `ControllersTest.noOverrideGoesByOneControllerThatIsCutOff` and `ControllerTest.anOlderBuildThatAFollowerLetInStopsOnceItHearsAnObjection`.
