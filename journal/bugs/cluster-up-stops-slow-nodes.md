# `cluster up` stopped nodes that were slow to start

Case: `cluster-up-stops-slow-nodes`. A lead from a tester, a model, shown by the developer who took the leads, a model.

**How it showed.** With its nodes held up for over 10 minutes, `cluster up` failed and stopped them. The case pauses them, in place of a long migration.

**Cause.** The end of the wait was handled like a node that had exited.

**Fix.** The command still fails then, so that a script cannot hang, but leaves the nodes running and says so. Running it again waits for the same processes.

**Cost.** Nodes that will never be ready must be stopped with `cluster down`.

**Test.** `SlowStartTest`.
