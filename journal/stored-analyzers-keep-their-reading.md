# Stored analyzers keep their reading

**The problem.** Release 5c2822c0 misread some settings of analyzers. Its indices hold the terms of that reading, and a replica analyzes a document again whenever it copies one. Reading `"stem_exclusion": "damages,securities"` rightly would make queries look for `securities` where the index has `secur`.

| option | why not, or why |
| --- | --- |
| Read every definition anew | Stored documents are no longer found, and replicas differ. |
| Refuse the settings in new mappings | Backups and templates that have them could no longer make an index. |
| A new component of `AnalyzerSpec`, in every new mapping | No index with any custom analyzer could be made during a rolling upgrade, and every stored field would differ from its own mapping sent again. |
| Mark only the definitions that are read differently (chosen) | All others stay the same, byte for byte. |

`Revision` puts the mark under `version`, which older nodes skip. A mapping in which any field has such an analyzer, or newly takes `default_search_quoted`, is refused until the feature version is 5. We first thought the mark harmless in an analyzer of queries, but an older coordinator builds that too, and reads it anew at a change of settings.

An index keeps the old reading as a whole, since its analyzers of queries must fit its terms. `AnalysisSettings.of` tells such an index by reading its settings again and comparing. In any other index, a stored analyzer of queries keeps its reading until its own settings, or those of one of its parts, are sent. A reindex or a restore analyzes the sources again, and so takes the new one. But a backup, a stored template or the mapping file of an existing cluster that is sound only under the old reading gets that, as a whole.

The changes after 622e13dd are [the third reading](the-third-reading.md).

## The other settings

Some 700 combinations of parts and options, and 48 analyzers, were put through `_analyze` here and in OpenSearch 3.9, on one text of many scripts. Besides the known cases this showed `(?U)`, `$10`, five more lists with commas, and the ready-made filter `edge_ngram`, whose grams have one letter there. Those were fixed.

The rest stay, and the manual lists them. In some OpenSearch ignores an option that is honoured here. Some follow from RE2's syntax, which the manual promised. And OpenSearch gives `default_search` even to a field that names its `analyzer`: to follow it would make a restored `english` field miss its own words.
