# `/s` and `/p` within the deadline

**The problem.** Under the legal mapping `state /s law` took over a second on 11,300 opinions and articles, against some 10 ms for `/100`. No index has the ends of sentences, so each candidate's text is read. All of it was analyzed, and the default total read every candidate.

## What was done

| change | why |
| --- | --- |
| A `synonym_graph` spans words only if an *input* has several. | Lucene's `maxHorizontalContext` counts outputs too, so `usc => u s c` turned skimming off. |
| `WordStarts` skims under any analyzer that goes word by word. It pairs the index's positions with groups of terms that share one. | A first patch paired marked words, and fell back to analysis for `u.s.c`. Its list of words [was also wrong](bugs/a-sentence-search-is-wrong-where-two-terms-share-a-word.md). |
| A count reads a text only up to its first match, under every analyzer. | Frequent words meet early. |
| Windows begin at 64 documents. | One of 2,048 overran its turn, and could not be stopped or split. |
| A count with a limit follows the ranking, and stops after a third of the time as `gte`. | It is unbounded in the size of the index, and the ranking is not. |
| Snippets count the words between a rule's own by `WordSignatures`. | They analyzed each word within reach, and a page has more than a search keeps. |

## Figures

Three nodes of 1 GB and the client on four cores of a very busy machine, warm, with a long timeout. The range of five searches, in ms, from one run of each build. The first four changes were not timed apart.

| with an exact total | before | after |
| --- | --- | --- |
| `state /s law` | 1,324 to 4,023, while warming | 95 to 111 |
| `state /p law` | 1,463 to 1,843 | 115 to 167 |
| `u.s.c /s act` | 1,496 to 1,812 | 140 to 218 |
| `the /s of` | 2,381 to 3,407 | 186 to 276 |

| 20 hits with snippets and no total | without the last change | with it |
| --- | --- | --- |
| `state /100 law` | 132 to 215 | 29 to 46 |
| `state /s law` | 120 to 215 | 41 to 51 |
| `u.s.c /s act` | 281 to 375 | 171 to 226 |

110 queries, 96 of them drawn at random from the texts, had the same hits, scores and totals as before, but for three that showed the bug above.

**With default settings,** `state /s law` was complete 20 times in 20, in 73 to 134 ms, with a `gte` total, while the machine had four times as many runnable threads as cores. **In the same run the first 20 after the load all failed,** as did `u.s.c /s act` and pages with snippets. The code that reads text was not yet compiled, and no rehearsal runs it. A quiet machine was not tried.

## When the count stops

| option | verdict |
| --- | --- |
| After 40 ms, leaving the rest to the coordinator's second count | That repeated the ranking, ran to the cutoff, and made leaves refuse later searches of the kind. |
| At half of the time, with no second count if that is too late | Exact more often, but two searches in five were partial on a very busy machine. |
| **At a third** | Chosen. A longer `timeout` still gives an exact total. |

**Wrong guess:** that skimming would make the count nearly free. Half of what is left is the look-up of each word's signature.

**What remains.** Aggregations and exact totals read every candidate. An analyzer that joins words, or has `unique`, and a fuzzy word or a short prefix, are analyzed up to the match. The best hits of `u.s.c /s act` are very long, and each is read whole for its score.
