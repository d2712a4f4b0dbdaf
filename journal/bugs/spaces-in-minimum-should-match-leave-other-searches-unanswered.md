# Spaces in `minimum_should_match` held the threads that parse

Case: `spaces-in-minimum-should-match-leave-other-searches-unanswered`. Found by the stress tester, a model.

**How it showed.** Four searches with 400,000 spaces in that option left ordinary searches unanswered for
minutes.

**Cause.** A regular expression read the rest of a run of spaces from each of its places, once for each field,
and the option had no limit.

**Fix.** The expression starts only at the first space of a run. The option may have 256 characters, as may
`quote_field_suffix`, which is also read for each field.

**Cost.** The two limits.

**Test.** `SearchApiTest.refusesQueriesThatTheirFieldsMultiply`, and `SearchLimitsTableTest`.
