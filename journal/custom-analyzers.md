# Analyzers that a mapping defines

**The problem.** Archives' mappings name language analyzers, synonyms, word delimiters and patterns, and each was refused. Three things
stood in the way. Every replica analyzes a document again whenever it copies it, so an analysis that fails on one loses a shard.
The index held one term at each position. And snippets took it that no term spans a space.

## Patterns

| option | why not, or why |
| --- | --- |
| Java's patterns with a time limit | A replica could run out of time on a document that its coordinator took. |
| Java's patterns, with a count of the characters that they read | A pile of empty alternatives takes exponential time and reads nothing. `(a\|b)*` overflows the stack at a depth that differs between threads. |
| RE2/J alone | One match is linear, but finding all is not: `a*b\|a` reads to the end for each `a`. |
| RE2/J with a count of steps (chosen) | The count is the same on every node. Look-around and back-references are refused. |

These were reasoned, and only the last was built. Lucene's pattern parts take only Java's patterns, so `PatternParts` has three of its own.
Filters multiply too, so every filter spends from the same `WorkBudget`. The coordinator runs each custom analyzer before it takes a document, which is a fourth analysis beside the replicas' three.

## Several terms at one position

The first plan was to allow synonyms only in queries. But `edge_ngram` and `word_delimiter` with `preserve_original` stack terms at index time, and are common. It took one more
value in a document's row of terms. The index of common pairs cannot hold them: with it left on, all six seeds of
`AgainstBruteForceTest.soItIsWithSeveralTermsAtOnePosition` fail. So a field that may stack has no pairs.

A stacked term counts in its document's length, which Lucene's does not, since a segment keeps one length for both the norm and the average.
In a query, the readings of a word are the clauses of a `dis_max`, where Lucene blends their statistics. In the cases of `MappingCasesTest` scores
agree with OpenSearch 3.9's where nothing stacks, and are down to a third of them where something does. The hits agree in all but one, a phrase in which OpenSearch loses the stop words after a synonym.

## Citations

Nanoseconds of processor time for each byte of an eighth of the real sample, on a busy machine.

| analyzer | analysis | snippets |
| --- | --- | --- |
| `folded` | 3.5 | 0.7 |
| `english` | 27 | 3.2 |
| One `pattern_replace` that joins two initials | 60 | 56 |
| `docs/legal-mapping.json`: folding and three filters of synonyms | 36 | 35 |

So the legal mapping has no pattern. It spells `U.S.` out as `u`, `s` rather than joining `U. S.` to `us`, because a search box
cuts a query at its spaces before the analyzer sees it, and `U.` alone would then match nothing.

Snippets with a custom analyzer analyze all of each hit. Twenty opinions of 50 KB take 35 ms. Skimming could be kept for analyzers that are known to leave plain words alone, which was not tried.

## Details of the behaviour

- A list may be one text with commas, but in `synonyms` that is one rule. In a field's own `analyzer`, `synonym` mixes up the words of longer synonyms, as in OpenSearch.
- Every query on a field that is indexed with the filter `folded` is folded. Those that are not analyzed take an okina for an apostrophe.
- In a `regexp`, a normalizer or folding respells the text and leaves the operators. A class gains its members' forms, so `[A-Z]` also matches `a`. A range of over 256 characters gains none, nor does a letter that becomes several, such as `ß`.
- A filter may have five pairs of synonyms for each character of its rules beyond 10,000. Each synonym of a phrase counts towards the text's 1,024 words. Beside a stop word, or under an earlier version of the analyzers, each combination of them may.
- Only very costly patterns or chains of filters reach the limit on work, or thousands of unclosed `<?` or of combining marks in a row. `_validate/query` allows 2 s.
- Before `index.version.analysis: 3`, `folded` drops an okina and splits a word at an indented line, and an empty term leaves a gap. A new cluster's first index always has today's version.
