# A long run of writes to one id was told that a majority was missing

**Found by** a tester, a model, as a lead. A test in simulated time then showed it, on three sound replicas.

**Cause.** Versioned writes of one id run one after another. The one whose survey was under way when the bulk's `timeout` ended got 503, since any unanswered survey counted as a missing majority.

**Fix.** A first survey that begins in the last quarter of the time leaves the reason as overload, which is a 429. It was also suspected that such a bulk runs out of its default time. It does not: each write counts as progress.

**Cost.** None.

**Tests.** `WritesTest.aLongRunOfWritesToOneIdThatOutlastsItsTimeIsNotToldThatAMajorityIsMissing` and `aLongRunOfWritesToOneIdIsAllStoredForAPatientClient`.
