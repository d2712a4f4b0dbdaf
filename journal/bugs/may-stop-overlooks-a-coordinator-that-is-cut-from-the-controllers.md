# `may-stop` overlooks a coordinator that is cut from the controllers

**Found by** a tester, a model, who saw it once. The developer, a model, wrote the case, which has this file's name.

**How it showed.** A coordinator was cut from the controllers, and went on serving. A replica got leave and stopped. Every put through that coordinator then got 500, since it could not have the absent replica marked.

**Cause.** To the controllers, such a coordinator looks dead, and a dead one needs nothing.

**Fix.** The node that is asked for leave first calls each coordinator that the leader does not hear. If one answers, no replica gets leave. To refuse for every absent coordinator would have let a dead one hold up all restarts.

A coordinator that is cut only from a follower still has marks committed, so leave ignores that.

**Still open,** as a second tester showed (case `may-stop-overlooks-a-cut-off-coordinator-if-the-controllers-are-the-other-coordinators`), if the node that is asked is behind the same cut, or if the controllers hear the coordinator and it does not hear them. The replicas could report whose probes they get, and a coordinator that it hears no leader. Neither was tried, for lack of time. `RolloutTest.norIfTheyHearItButItDoesNotHearThem` is expected to fail.

**Test.** `RolloutTest.norToAReplicaWhileACoordinatorIsUpWithoutControllers`.

**Cost.** While a coordinator is dead, and neither drained nor on leave, each request for leave takes 3 s.
