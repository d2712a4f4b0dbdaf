# Waits for health went on after their clients had gone

**Found by** a tester, a model, as a lead: 2,000 aborted waits took two cores.

**Cause.** A wait polled until its `timeout`, and never looked at its connection.

**Fix.** It ends at the first poll after a hang-up.

**Cost.** None.

**Test.** `StatusApiTest.aWaitForHealthEndsWhenItsClientHangsUp`.
