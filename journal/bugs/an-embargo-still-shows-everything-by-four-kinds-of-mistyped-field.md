# An embargo still showed everything, by four kinds of mistyped field

**Found by** the tester of [the first fix](an-embargo-alias-shows-everything-once-its-date-field-becomes-text.md), a model. Case: `an-embargo-still-shows-everything-by-four-kinds-of-mistyped-field`.

**How it showed.** A document of 2099 passed `NOT at:>now` where `at` was a number or an object, and a bound with a `format` where it was a text.

**Cause.** The fix examined the parsed filter. A lenient query string, an object and an unused format leave no trace there. Its trial with new numbers as keywords caught only one of these.

**Fix.** `AliasFilters` also checks each range as it was written, against the field that it names. The trial is gone.

**Test.** The last three rows of `AliasFiltersTest.noPutGivesAFieldATypeThatSpoilsAFilter`.
