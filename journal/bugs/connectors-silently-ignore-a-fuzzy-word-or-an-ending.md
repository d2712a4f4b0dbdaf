# Connectors ignored a fuzzy word or an ending

**How it showed.** `negligense~ /s railroad` and `*tional /2 amendment` searched for the bare letters.

**Cause.** The connectors had a grammar of words of their own, which knew only prefixes and some wildcards.

**Fix.** `TypedWord` reads each word for both: see [the journal](../reading-the-search-box.md#one-grammar-of-words).

**Test.** `ConnectorsTest`, and the real passages of `SearchBoxPropertiesTest`.

**Cost.** A chain with a fuzzy word takes a round to find its terms, as any fuzzy query does.
