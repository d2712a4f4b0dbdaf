# A limited key can spell out words that only hidden documents have

**Open. Found by** the clients' tester, a model. Its case is `a-limited-key-can-spell-out-words-that-only-embargoed-documents-have`. No fix has been tried.

**How it shows.** A key may read only a filtered alias. The `sort` of a visible hit tells whether any term has a given prefix, so the key can learn hidden words letter by letter. Hidden terms also use up `max_expansions`, so a visible match can be missed.

**Cause, as read.** Prefixes and fuzzy words are expanded over the whole index, whatever the filter, and `ScoreCursor` carries a count of the terms found.

**Test.** None yet.
