# Requests that multiply, and the price of analysis

Testers, models, killed or stalled nodes with nine requests that were within every limit. Each limit was checked alone, and analysis was priced by guesses.

## Aggregations

| option | verdict |
| --- | --- |
| Send facets as a tree, so that a filter is sent once | It would answer more, but changes a format, and each data node rebuilds the tree by hashing every copy. Not built. |
| Refuse in `SearchRunner`, by `SearchWeight` | Too late: an `include` list kills the node while it is parsed. |
| A limit that follows the heap | A request would work on one node and not on another, and the data nodes' heaps matter too. |
| Charge while parsing, to a fixed 32 MiB for all indices, and share lists | Chosen. It is twice what a search of several indices could already weigh. |

## Long tasks

Sharing a task's bytes within a message would have changed the wire format, and a data node would still decode and charge each piece. Joining the pieces of a long task needs no new format, and leaves one copy. It gives up the threads of a data node for that task.

## Analysis

Time is no measure in a test, and the budget's own steps are the guesses in question. So `StepCounter` loads a copy of Lucene, ICU and the analyzers that counts each turn of a loop, and every 16 elements that are moved. `PartGrowthTest` takes the parts' names from the classes that read them. It does not see work inside the JDK, other than array copies and edits of a `StringBuilder`.

Its first run, on 8,000 and then 80,000 characters:

| part | steps | ten times the text |
| --- | --- | --- |
| `word_delimiter_graph` | 2.4 million | 229 million |
| `light_french` | 2.0 million | 200 million |
| `scandinavian_folding` | 1.0 million | 100 million |
| `arabic_normalization` | 0.7 million | 67 million |
| Turkish `lowercase` | 0.7 million | 67 million |
| `decimal_digit`, `cjk_width` | 0.35 million | 33 million |

The other normalizers, and the French, German, Portuguese and Serbian stemmers, were alike. Reading had found none of the stemmers. `path_hierarchy` gives text that grows by the square, which the budget already charges.

- `word_delimiter_graph` could be made linear with the same terms, so it was.
- The normalizers could be run on pieces of a term, but several look at a letter's neighbours or at the term's ends, and a mistake would change stored terms. So they refuse a new term that is twice too long to index.
- A value's budget is 2,000 steps a character, and stored text is held to it too, so it cannot be lowered and no price in it can rise. New prices go to the request instead: to its deadline, and to one limit for a new document of 500 million steps and 300 a byte.
- A cache of transformed terms for the whole process would serve snippets too. But a coordinator with a warm cache would then accept what stalls a replica with a cold one. So the cache lasts for one value.

A list of slow parts would be another guess at what may run on a socket's thread. Instead that thread begins the work, and `AnalysisDeadline.ifQuick` gives up at the first sign that it is slow. At most some milliseconds are done twice.
