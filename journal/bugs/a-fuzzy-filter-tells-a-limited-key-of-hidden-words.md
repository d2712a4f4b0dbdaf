# A fuzzy filter told a limited key of hidden words

**Found by** a developer, a model, who reread [the earlier fix](a-limited-key-counts-hidden-documents-by-their-words.md). It has no script.

**How it showed.** An alias hid what is near "seeled". The cursor in a visible hit's `sort` changed once any hidden document had such a word. By reading, it also held a digest of those words once they reached `max_expansions`.

**Cause.** A filter's own fuzzy words must be looked up in the whole index. That round's counts, each cut to 1, and its digest went into the search's statistics. A clause of the query that equalled one of the filter's was resolved in that round too.

**Fix.** For a secret filter, that round leaves nothing but the filter's terms. Scored clauses wait for the round that counts among the filter's matches.

`Index` also had a constructor that left out `secret`, and `limitedTo` used it. It is gone, so each copy must say.

**Cost.** A walk through such a filter is no longer refused when the filter's own terms change. It follows what the filter shows.

**Test.** `SecurityTest.aLimitedKeysAnswersAreTheSameWhateverIsHidden` now takes its first answers before any document is hidden.
