# Choose the snippets first, and cut only those

Snippets for 20 real opinions took about 50 ms of CPU. A page of 20 filings of 500 KB that were full of the query's words came back with no hits at all.
[Skimming](fetching-text.md#snippets) had spared most of the analysis, but Lucene's highlighter still cut and scored a passage around every match before it chose any,
and the JDK's sentence iterator was most of that.

## Options

| option | result |
| --- | --- |
| Keep Lucene's highlighter, and stop at some number of matches | Not built. A rare word late in a filing would lose to a common one early in it. |
| Take the matches from the stored positions | Not built. A position is not an offset, so every word before it would have to be counted. That reads as much text as skimming does, and a prefix would have to be expanded again. |
| Store offsets | Not built. Every write and every segment would pay, for 20 documents in a million. |
| Score groups of matches by their offsets alone, and cut only the winners | Kept, in c5d8e37. See [the figures](runs/result-pages.md). |

Each clause is followed only until it has matched enough to fill every snippet, while the others are still sought to the end. A chosen snippet is then searched again by itself,
so that all of its matches are marked. What remains is mostly unpacking the source and parsing its JSON.

Sentences end by a rule of a few lines. The JDK's iterator also ends one in "Roe v. Wade", so the rule suits filings better. It knows nothing of Thai, whose snippets are cut at spaces.

A seeded test holds the skimmed matches equal to those from analyzing all of the text, and checks that each is shown once when enough snippets are asked for.
Lucene's highlighter is no longer a dependency.

## Searching the bytes

That left 0.5 ms of a 7 ms page: parsing the JSON into a string, folding a copy of it, and searching that for each word.
The field is now copied straight out of the source, a byte for each character, and searched in place. Jackson still reads arrays, nested fields and keywords, and a test holds the two equal.
An exact phrase is analyzed only where its next words follow too, so "of the court" no longer stops at each "of".

The figures are the snippets' CPU over that of the titles in the same run of `bin/searcher-benchmark`, by turns on a busy machine.

| finding the words | passages | opinions | |
| --- | --- | --- | --- |
| A folded string, and `indexOf` for each word | 3.5 to 3.6 | 9.2 to 10.1 | |
| Vectors find each word's start, and a table of two letters rules most out (661538f) | 2.9 | 5.2 to 5.6 | Its cost does not grow with the query. |
| The same, after other changes | 1.4 to 1.5 | 5.4 to 6.0 | |
| Vectors compare two letters of each sought word (9935b6e, and again in 7ac0ef1) | 1.5 | 5.1 to 5.3 | Less code. In profiles of a cluster, where the table was cold, 159 µs of a page became 6, though on shorter documents. |
| **The same with longs in place of vectors** (011293f) | 2% slower | 29% slower | One run each, with AVX2. |

We expected the table to win, since it reads the text once. But it takes a branch for every word, and most queries have three words.

We first kept the vectors, for their speed. But until it is compiled, vector code makes an object for every operation, and the warm-up's short texts did not prevent that.
On a node that had just started, the first page of 20 filings of 500 KB took 188 ms in one run and came back empty at the deadline in another, and the second took 155 to 158 ms.
With longs they took 84 to 104 ms and 21 to 23 ms, and before all these changes 164 and 101 ms. The deadline counts for more, so the longs are back.

## Why two snippets in 2,500 changed

The two queries were not kept, so a model compared 509da8f with f9b1651 afresh, on the real documents. None of 11,281 real queries differed, nor did any of 4,522 with one snippet a hit.
Five of 25 that join an exact phrase with a common word did, as in `"of the court" the`, on 235 hits. In each the word stood at least 49 times, past the 36 to which a clause was followed.

A clause that has enough is no longer sought, but is still counted where the text is analyzed for another. A phrase has been analyzed in fewer places since, so the word's count is lower, its weight higher, and another place can win.
All of the new snippets were the document's own text, with the word marked throughout. So this is a different choice within the rule, and nothing was changed. That the first two were of this kind is inferred.
