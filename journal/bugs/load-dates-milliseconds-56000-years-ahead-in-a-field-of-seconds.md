# `load` dates milliseconds 56,000 years ahead in a field of seconds

**Found by** the clients' tester, a model. Case: `load-dates-milliseconds-56000-years-ahead-in-a-field-of-seconds`.

**Cause.** `MappingFit` doubted a number only if the field read it as milliseconds.

**Fix.** It also refuses a number that any other format reads as a year past 9999.

**Test.** `MappingFitTest.millisecondsAreRefusedInAFieldOfSeconds`.
