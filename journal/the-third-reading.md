# The third reading of analyzers

**The problem.** Three faults of 622e13dd lay in what is indexed: `folded` dropped [an okina](bugs/folded-does-not-take-the-okina-for-an-apostrophe.md) and split [a word at an indented line](bugs/a-soft-hyphen-before-an-indented-line-splits-the-word.md), and every chain dropped [empty terms](bugs/a-dropped-empty-term-finds-the-wrong-docket-and-misses-the-right-one.md). [Stored analyzers must keep their reading](stored-analyzers-keep-their-reading.md). But the default mapping has `folded`, so unlike last time the new reading cannot be refused during an upgrade.

## Where the reading is kept

| option | why not, or why |
| --- | --- |
| A component of `Mapping` | Whatever analyzes has only the field. Every index would show a setting, even one of numbers. |
| The mark of `Revision`, with a new value | It replaces the old mark, so it cannot be taken off for older nodes. |
| A new constant for `folded`, and a second mark before each definition (chosen) | The fields tell the reading, and `Readings.atFeatureVersion` turns it back byte for byte. |

A mapping is always read the new way. The calls that hand one to the controllers turn it back while any node is older, so no parser needs the feature version. A backup and a template hold JSON, which has no fields' marks, so they get the setting `index.version.analysis`. One without it is read as it was. A template that names no analyzer has no say, or an old one that only sets the shards would keep every later index on the old reading.

The first index of a new cluster is always new, even from a backup's `mapping.json`: the file cannot be told from a user's own. So a restore ignores the setting when it compares mappings.

## The okina

| option | why not, or why |
| --- | --- |
| Respell it as an apostrophe | `Hawaii` no longer finds it. |
| Drop every apostrophe, or those between vowels | `we'll` is `well`, or `qu'elle` is `quelle`. The second misses `Qurʾan` and `Baʿth`. |
| Leave the index, and let a query try both | The same wrong hits. |
| Both terms at one position (chosen) | Exact, but three things assumed one term for each. |

- **Pairs of common words** are off in a field that stacks terms, which the default fields cannot afford. Now a word that meets another's position has no pairs in that segment. The test for that replaces a load that only warmed the cache. The young table finds every pair of such a row, by a slower loop.
- **`synonym_graph`** puts stacked terms one after the other, and the legal mapping has it behind `folded`. So the second form travels in the term's type, and `OkinaForms` adds it last.
- **A phrase** was a query for each combination, so seven Hawaiian names made too many clauses. One whose readings pass 256 terms is now a single rule of proximity. We expected that to end all such limits, but Lucene's intervals multiply out choices of several words too: a phrase with four citations still failed, until readings that differ only in their last word were joined.

## The legal mapping

To keep "section" out of a phrase's way, the index could stack it on the code's last letter, or always put it in. No filter can do the first in context, and the second makes `section` find every citation. So the index keeps the text's words, and queries have the choice.

## Phrases with many choices

Both changes gave a query choices where it had none. Run against 622e13dd on real passages, a phrase with two citations and a slop or a prefix now got a 400, as did one with seven citations, or with six okinas and a slop.

| option | why not, or why |
| --- | --- |
| Index a gap after every code's name | One reading, but `"U.S.C." /1 1983` and a phrase that starts within the name lose hits. |
| Search the shortest reading with more slop | Wrong hits, and no help for okinas. |
| A chain of connectors | Exact without slop, but it cannot bound the sum of its gaps, and has 256 words at most. |
| A finder that follows all readings at once (chosen) | Exact, as `PhraseFinderTest` checks against every reading. It is a new order on the wire, `SLOPPY`. |

Only fields of the third reading get it, which needs no gate of its own: they exist only once every node is upgraded. It is used only where the readings are too many, and then scores as intervals do. Its speed was not measured.

## Cost

One thread's processor time against 622e13dd, with both builds in one JVM by turns, as the median of 31 turns on a part of the real sample. Each cell has two runs, on a busy machine.

| | at first | now |
| --- | --- | --- |
| Analysis, default mapping | 1.02, 1.05 | 0.99, 0.99 |
| Analysis, buffer and writing a segment | 1.02, 1.02 | 1.00, 1.00 |
| Analysis of the same with Cyrillic for its small letters | 1.10, 1.10 | 1.10, 1.04 |
| Analysis, legal mapping | 0.88, 0.94 | not run again |

At first `BrokenLines` was a filter with a pass of its own, and `AsciiWords` kept a flag at every char. Text that is nearly all beyond ASCII still pays, probably for the look for an okina in each word.
