# One strict reading for whatever removes, hides or alerts

## The problem

Testers showed fourteen ways in which a takedown widened, or an alias showed what it hid, with no fault. They had three causes.

1. Jobs and aliases heard only of missing names. Leniency, a phrase without positions and a stop word each made "matches nothing" of a clause in silence.
2. A filter or a job was parsed again for each mapping, and went on with whatever that gave.
3. A filter was spelled out into the terms and fields that existed, and then ranked against later documents.

## Dropped clauses

`DroppedClauses` hears of each, and knows whether the query is a search. `Fields.best` is the only place that catches a value's fault, so every grammar reports through it.

| option | result |
| --- | --- |
| Turn leniency off | No word could be searched in all fields, since a date refuses it. Not built. |
| Refuse every fault in a field that the clause lists | Built first. It refused `"fields": ["body*", "n"], "lenient": true` for a word, which `PercolationTest` saves, and which loses nothing. |
| The same, but only where the clause excludes, unless no field took the value | Chosen. Elsewhere the fault only narrows the query. |
| Refuse every word that has no terms | It would refuse `bank of america`. So a stop word counts only if it is all of an exclusion, of a phrase or of a field's value. |

Lucene's parsers do not tell a leaf whether it is negated. So in a `query_string` that excludes anything, each run of words must have a term, which refuses a little too much. Where any word of an excluded run will do, each must have one, and that is decided from the parsed tree, so `bank of america -sealed` passes.

The checks of ranges that only filters had now hold for jobs and saved searches too: `lt: now-1y` on a keyword matched every date.

A stored filter that fails the reading refuses its alias's reads, since it may be showing what it is to hide. A stored saved search runs as before, because to skip it would lose the alerts that it does give.

## A fixed meaning

Storing the parsed query would keep a filter's meaning through any change, but needs a new format, would freeze `now`, and would not take in new fields. `MappingChange` instead reads the query by both mappings, cut back to the fields that both have, and compares the results without their boosts. A change that does not touch the query's words passes.

## Filters that rest on no list

| option | result |
| --- | --- |
| Refuse an excluded fuzzy word or open phrase | It would break stored aliases, and a wanted one would still be capped. |
| Spell a fuzzy word as a regular expression, which every release runs | By estimate its length grows with the cube of the word's for two edits, and it reads the whole dictionary. Not built. |
| `Query.Fuzzy`, matched by the walk that expansions use; wildcards for prefixes | Chosen. |
| Plan again whenever a new field changes the filter | The coordinator may not know of the field yet, and a load that adds fields would starve searches. Not built. |
| `Query.LaterFields`, which each shard spells out | Chosen. It is added only for a filter's patterns, objects and names of no field, so a `term` filter sends what it did. At first it hid every document with such a field. Now the shard [reads the filter again](bugs/a-filtered-alias-leaves-out-a-document-that-gains-a-field.md). |

A job does without `LaterFields`. It [searches again](reads-across-changes.md#new-fields) if a shard has a new field that fits, and for each version that it has read.

Both clauses need feature version 9. Until then `UpgradingSearches` [uses the regular expression after all](bugs/during-an-upgrade-an-alias-shows-what-its-filter-hides.md), and checks the mapping after each answer.

With a slop, an open phrase whose ending also fitted one of its other words, as in "seal seal", at first matched that word alone. To teach `PhraseFinder` which words share a term would leave nodes of 0.6 wrong. So the prefix is cut into the named terms and the ranges around them, which every release runs.
