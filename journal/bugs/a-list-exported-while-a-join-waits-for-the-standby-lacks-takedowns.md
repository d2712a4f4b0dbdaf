# A list exported while a join waits for the standby lacks takedowns

Case: `a-list-exported-while-a-join-waits-for-the-standby-lacks-takedowns`. Found by a tester, a model.

**How it showed.** A list and a look-up lacked a takedown of a joined index.

**Cause.** The settlement went off site before it copied between members, and exports did not wait for it.

**Fix.** [The lineage settles without its standby](../coverage.md), and lists and look-ups wait for that.

**Test.** `StandbyTest.aJoinThatWaitsForTheLinkHoldsUpNothingElseAndNoExportClaimsTooMuch`.

**Cost.** During an upgrade from 0.6, such a list gets 503.
