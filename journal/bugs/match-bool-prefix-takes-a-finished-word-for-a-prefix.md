# `match_bool_prefix` takes a finished word for a prefix

**Open. Found by** an outside tester, a model. Its case is `match-bool-prefix-takes-a-finished-word-for-a-prefix`. No fix has been tried.

**How it shows.** In an `english` field, `war in` finds "Warrant issued". So does `war` with a space after it.

**Cause, as read.** `TextQueries.prefix` makes a prefix of the last token that is left, even if the text goes on after it.

**Test.** `OpenBugsTest.aFinishedWordIsNoPrefix`, which is expected to fail.
