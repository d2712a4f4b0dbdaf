# After a change of controllers, a replaced process that woke never exited

**Found by** a tester, a model. The case is `after-controllers-set-a-replaced-process-that-wakes-never-exits`.

It ran on, and took its name back when its replacement restarted.

**Cause.** `Refusals` counted the objections of the settings' controllers, which were gone.

**Fix.** It counts those of [the present voters](../one-era-and-one-set.md).

**Test.** `TcpNetworkTest`.

**Cost.** None.
