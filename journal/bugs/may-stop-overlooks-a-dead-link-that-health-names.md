# `may-stop` overlooks a dead link that health names (open)

**Found by** the tester of repair and fitness, a model. Case: `may-stop-overlooks-a-dead-link-that-health-names`.

**How it shows.** The only coordinator is cut from one of three replicas, and health says so. Another replica still gets leave, and once it has stopped every put and takedown gets 503. Likewise the controllers' leader gets leave while its two followers are cut from each other, and then nobody leads.

**Cause.** Health judges by `Attendee.unreached` too, but `Fitness` and `StopRule` never see that. Nothing checks that the controllers which stay hear each other.

**A fix, not yet tried,** gives leave only if each coordinator that now reaches two replicas of a shard still would, and has the leader hand over before it gets leave.

**Test.** None yet.
