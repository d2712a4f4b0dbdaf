# Health was green while a relay warmed up

**Found by** a tester of fixes, a model, as a lead. The fixer of the deadline, a model, showed it on four processes.

**How it showed.** A restarted relay without data takes no search for up to 12 s, and health named nothing meanwhile. A restart that goes on at green could take a cell's next relay too soon.

**Cause.** Only data nodes and coordinators said that they were starting.

**Fix.** A relay says so too.

**Cost.** Green comes as late as the last relay's warm-up ends.

**Test.** `ColdRelayTest.healthNamesARelayThatIsWarmingUp`.
