# Commands failed while names were slow to look up

Case: `commands-fail-while-the-first-name-server-is-down`. Found by the tester of the commands' fixes, a model.

**How it showed.** With the first of two name servers silent, each look-up takes 5 s, and every command failed.

**Cause.** [The fix for a slow name](java-client-stalls-every-call-while-one-name-is-looked-up.md) gave a look-up 2 s, on the wrong guess that another coordinator's name would be quick.

**Fix.** Only the call's own timeout bounds a look-up.

**Cost.** Nothing.

**Test.** `ConnectionPoolTest.aRequestWaitsForASlowNameServerAndTheClientsThreadDoesNot`, which replaces a test that required the 2 s.
