# The search box refused text within its limit

A lead of the fixer of the search box, a model, shown by the fixer of the commands, a model, with the test below.

**How it showed.** 32,000 characters with punctuation got a 400 that named that limit.

**Cause.** The limit was checked again on the escaped text, as it was for a `query_string` with `escape`.

**Fix.** It is checked once, on the text as it was sent.

**Cost.** The parser may get a few times as many characters.

**Test.** `SearchBoxTest.theLimitCountsWhatWasTyped`.
