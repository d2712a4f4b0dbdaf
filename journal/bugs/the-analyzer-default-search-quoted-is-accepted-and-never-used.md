# The analyzer `default_search_quoted` is accepted and never used

**Open. Found by** an outside tester, a model. Its case is `the-analyzer-default-search-quoted-is-accepted-and-never-used`. No fix has been tried.

**How it shows.** It keeps stop words and `default_search` drops them, yet the phrase "not guilty" finds "found him guilty".

**Cause, as read.** `FieldJson.read` has no default for `search_quote_analyzer`.

**Test.** `OpenBugsTest.aPhraseUsesTheDefaultForQuotedText`, which is expected to fail.
