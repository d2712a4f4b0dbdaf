# The npm client repeats or skips hits when it pages by `date_nanos`

**Found by** the clients' tester, a model. Its case is `the-npm-client-pages-a-date-nanos-field-for-ever-or-skips-hits`.

**How it shows.** With ties in the field, `search_after` never ends in one direction, and skips hits in the other.

**Cause.** `Sorting.writeNumber` writes nanoseconds as a number over 2^53, which JavaScript rounds before it sends it back.

**Fix.** In a walk, a hit whose number is past 2^53 repeats it as text in its `PlaceCursor`. That counts if the number that comes back rounds to the same double. To show the number as a string would have broken programs that read it.

**Test.** `PagesTest.pagesOfSeveralIndicesAddUpToTheWhole`, with a client that rounds.
