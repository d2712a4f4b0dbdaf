# A stopped node held back the feature version, unseen

Case: `a-stopped-coordinator-holds-back-the-upgrade`. A lead from a tester, a model, shown by the developer who took the leads, a model.

**How it showed.** With one coordinator of `b975c48` left stopped, the upgraded cluster stayed at feature version 0, so the guards on commands stayed off. Health was green.

**Cause.** The version is the lowest of all listed nodes, and only a drained node left the list.

**Fix.** A node that holds it back, has never had data and is no controller leaves the list after `repair-after-seconds`. It joins again when it starts on the new release. Until then, and for any other node, health is yellow and names it.

**Not changed.** A data node or a controller still holds the version back until it is upgraded or, for a data node, drained. Its disk may be needed, and dropping it is the operator's choice.

**Cost.** Such a coordinator cannot come back on the old release after that time.

**Test.** `UnfinishedUpgradeTest`.

The same lead said that health does not report failing writes to the index alone. That is [another bug](a-merge-that-always-fails-holds-up-the-others-unseen.md).
