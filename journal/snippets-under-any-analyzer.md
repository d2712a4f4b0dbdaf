# Snippets under any analyzer

**Problem.** Under a custom analyzer, snippets analyzed all of each hit's text. A court site's page of 20 opinions took 100 ms, against 2.3 ms without snippets and OpenSearch's 19 ms. Each highlighted field also read the source anew, so a hit with 900 page fields took 835 ms.

| option | against it |
| --- | --- |
| Store the offset of every 128th position, and find matches in the postings | It changes the segments' format, helps no stored index, and cannot serve a text that is not indexed. |
| Look for the terms' first letters, as for built-in analyzers | A pattern, a mapping or a synonym can make a term that looks like no part of its word. |
| Analyze each different word once in a search | Estimated, not built: a page has some 4,000 different words on each node, at 2 µs each for each analyzer. |
| **Chosen:** remember for the process roughly which terms each word has | It still looks at every word, at about the cost of unpacking the source. A word that is new to the process is analyzed once. |

**How.** Most analyzers treat each word between spaces alone (`WordAnalyzer`). `WordSignatures` maps a word's hash, under a secret seed, to a 14-bit code for each of its terms. It holds no text, so erasure has nothing to clear there. `WordSkimmer` passes over the words whose codes no match can begin with. A false alarm costs one look-up, and only a collision of 64-bit hashes could hide a match.
`FieldReader` finds all fields in one pass over the source, and fields of one analyzer share what is sought.

**Wrong guess.** That a word takes the same positions wherever it stands. A filter tells of a dropped term only with the next one, so a word is analyzed between two neighbours. The seeded test then found two chains in which a dropped word's gap depends on the words before it: `stop` before `word_delimiter`, and `flatten_graph`. So the dropped words that follow a word are analyzed with it.

**What still analyzes the whole text.** `html_strip`, a character filter or synonym that can match across a space, the character filter `icu_normalizer`, any tokenizer but `standard`, `whitespace`, `letter` and `icu_tokenizer`, and a pattern with fewer than three fixed first letters.
The seeded test ruled out `icu_tokenizer` for a text with any script but Latin: it gives signs and digits the script of the word before, and so may cut a word otherwise after another.

**`unique`** drops each term that its value has had before, and a court site ends its analyzers with it. Snippets leave it out, and so mark repeats too. To heed it, a phrase would need all the text before it analyzed.

**Hidden paths.** `_source.excludes` is applied on the way out, and the stored source stays whole. Otherwise an update, a repair or a reindex would lose the text.

**Synonyms.** Each reading of a phrase counted all its words towards the query's 1,024 clauses, in each field. Now a phrase is one clause, as in Lucene, the words have a limit of their own, and the more fields a clause has, the sooner a phrase becomes one row of choices. With a court site's synonyms, two query strings and 17 fields, none of 401 real case names is refused.

**Figures.** Three nodes of 900 MB and the client on four shared cores, by turns with OpenSearch 3.9, on 3,538 opinions under a court site's analyzers. Medians of 40 searches, repeated.

| | OpenSearch | Quillstone |
| --- | --- | --- |
| A page of 20 with a total, a facet and snippets | 19.6 ms, 67 a second | 13.1 ms, 136 a second |
| One hit with 900 page fields | 76 to 88 ms | 25 to 31 ms |

With new queries each time, at the default deadline, on a busy machine and in the fourth round after the load: OpenSearch took 17.9 ms and served 85 a second, and Quillstone 13.9 ms and 86. The 90th percentiles were 29 and **37 ms**. In the first round, 13 of some 230 pages were refused or partial.
