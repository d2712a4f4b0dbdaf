# Another index's text field makes a takedown ignore its exclusion

**Found by** the tester of clients, a model. The case has this file's name.

**How it showed.** `cite` was a text in one index and a keyword in another. Over both, `smith -cite:§ 1983` excluded nothing in the second, so a takedown took what it was to spare.

**Cause.** The search box read a value as text if the name was a text in any of the indices. The keyword then had to be both `§` and `1983`.

**Fix.** An index's own field decides. A pattern that fits both a text and a keyword has the same two readings within one index, so a job, a filter or a saved search must put a value with a lone sign in quotes there.

**Tests.** `DroppedClausesTest.anotherIndexsTextOfThatNameDoesNotChangeHowAKeywordIsRead`, and a row of `onlyASearchGoesOnWithoutAClause`.

**Cost.** None.
