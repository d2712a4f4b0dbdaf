# An exclusion beside a stop word adds hits

**Found by** `SearchBoxAlgebraTest`, on its first run. It has no case.

**How it showed.** With an `english` field, `and -東京都` found eight documents where `and` found one. Under `simple`, `1986 -to` found nearly all. A takedown by such a text widened alike.

**Cause.** A word that a field omits is not asked of that field if the hit has another of the words. `LooseWords` counted an exclusion as such another.

**Fix.** It no longer does, in a search box or with `words_in_any_field`. Only signs that no field indexes are idle beside an exclusion.

**Test.** `SearchBoxAlgebraTest`. `SearchBoxPropertiesTest.aGroupOfStopWordsIsAsOneOfThem` demanded the wider answer for `the -storm`, and now demands the hits of `the`.

**Cost.** `the -storm` finds nothing in a field that stops "the", as `the` does.
