# Health was green while a data node was still warming up

The fix is 616bf66, which had no test. The list of known bugs, which a model drew up, noted that.

**How it showed.** A copyset that had restarted was green and answered no search.

**Cause.** Replicas start while the node warms up, and it listens for searches only afterwards.

**Fix.** `DataRole` reports a yellow problem until it listens.

**Test.** `HealthTest.aRestartedDataNodeTakesSearchesByTheTimeThatHealthIsGreen`.
