# The npm client repeats or skips hits when it pages by `date_nanos`

**Open. Found by** the clients' tester, a model. Its case is `the-npm-client-pages-a-date-nanos-field-for-ever-or-skips-hits`. No fix has been tried.

**How it shows.** With ties in the field, `search_after` never ends in one direction, and skips hits in the other.

**Cause, as read.** `Sorting.writeNumber` writes nanoseconds as a number over 2^53, which JavaScript rounds before it sends it back.

**Test.** `OpenBugsTest.pagingByNanosecondsSurvivesJavaScriptsRounding`, which is expected to fail.
