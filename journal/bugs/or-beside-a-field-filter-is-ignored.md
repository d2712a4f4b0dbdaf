# `a OR b` was ignored beside any other word

Case: `or-beside-a-field-filter-is-ignored` and `search-requires-an-excluded-word-after-a-wide-space-or-a-bracket`. Found by the tester of public reports, a model; the wide spaces by the clients tester, a model.

**How it showed.** `kind:filing habeas OR mandamus` gave every filing. With no field it meant (all before) or mandamus. `-habeas` was taken for `-h`. After a no-break or ideographic space, or beside a parenthesis, an excluded word was required.

**Cause.** The console and the command each chose a grammar by themselves. Lucene's classic one reads `x a OR b` as `+x a b`, its simple one from left to right, and both know only ASCII spaces.

**Fix.** Both send their text as a `search_box`, so the rules stand once, in Java. `OR` joins the words beside it in either grammar, and in a `query_string` with `words_in_any_field`. The command takes its words one at a time, which keeps Picocli from looking at their first letter.

**What was tried or weighed.** Making `query_string` itself forgive punctuation would have changed ranges and wildcards for programs that use it.

**Cost.** `quillstone search a b OR c` now needs `a`. A text with an `OR` may have about 250 words.

**Test.** `SearchBoxTest`, `CommandLineTest.searchWantsEveryWordInSomeFieldAndNoneWithAMinus`.
