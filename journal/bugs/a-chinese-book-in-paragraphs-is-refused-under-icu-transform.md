# A Chinese book in paragraphs is refused under `icu_transform`

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** 200,000 characters, of which 3,500 differ, get a 400 as an array of 2,000 paragraphs. As one value they are stored, and 0.6 stored both.

**Cause.** `TransformedTerms` drops its cache after each value, so each paragraph pays for its ideographs again.

**Test.** `ExpandingRequestsTest.aDocumentPaysForAnIdeographOnceHoweverManyValuesHaveIt` is expected to fail. No fix has been tried yet.
