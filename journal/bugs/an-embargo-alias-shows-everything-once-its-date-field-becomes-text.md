# An embargo alias showed everything once its date field became text

**Found by** the clients' tester, a model. Its case is `an-embargo-alias-shows-everything-once-its-date-field-becomes-text`.

**How it showed.** The alias had the filter `published lte now`. A first document with an empty date made the field a text, and a document of 2099 was then shown. A first date in milliseconds made it a number, and every search of the alias failed.

**Cause.** A filter may be older than its fields, and is read by each later mapping. On a text, `now` is a word that every digit sorts before.

**Fix.** `AliasFilters` refuses a filter that compares a text or keyword with `now`, or a text with a date or number. It does so whenever the filter is read, so an alias that is stored in that state gives a 400 and shows nothing. A put or a change of the mapping that would spoil a filter is refused, so the alias goes on working. Making the field a date by the filter's hint was considered: a first value in seconds would then have been a day of 1970, and shown.

**Test.** `AliasFiltersTest.noPutGivesAFieldATypeThatSpoilsAFilter` and `norDoesAnOperator`.
