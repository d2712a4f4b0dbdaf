# Paging by `date_nanos` without `_id` never ended in JavaScript

**Found by** the answers' tester, a model. Its case is `paging-by-date-nanos-alone-still-never-ends-in-javascript`.

**How it showed.** A client that rounds numbers repeated or skipped hits, though all values differed. One that sends numbers back as strings had the millisecond `2020` read as a year.

**Cause.** [The earlier fix](the-npm-client-pages-a-date-nanos-field-for-ever-or-skips-hits.md) repeated an exact value only if the sort ended with `_id`. And it judged by one sample of 13 digits whether a field would misread a string.

**Fix.** Every sort gets the `PlaceCursor`. Each date is read back as a string when it is written, and is repeated there unless that gives the same number.

**Cost.** A hit that is sorted by such a value has one more value in `sort`, and each sorted date is parsed once.

**Test.** `PagesTest.distinctValuesNeedNoIdToPageBy`.
