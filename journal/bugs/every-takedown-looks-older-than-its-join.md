# Every takedown looks older than its join

**Found by** a whole run of the tests, where two fixes met. No release had it.

**How it showed.** With the standby's link down, the join of an empty index waited for the link.

**Cause.** A settlement told a member's own takedowns from later ones by the view of their plain stamp. Since takedowns have [a ballot](../one-receipt.md), that view is 0.

**Fix.** It asks when the takedown began (`Version.begunBy`).

**Test.** `StandbyDrillsTest.anEmptyIndexIsJoinedBesideTakedownsWhileTheLinkIsDown`, unchanged.
