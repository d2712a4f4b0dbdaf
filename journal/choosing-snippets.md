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
| Score groups of matches by their offsets alone, and cut only the winners | Kept, in c5d8e37. See [the figures](../docs/performance-searcher.md). |

Each clause is followed only until it has matched enough to fill every snippet, while the others are still sought to the end. A chosen snippet is then searched again by itself,
so that all of its matches are marked. What remains is mostly unpacking the source and parsing its JSON.

Sentences end by a rule of a few lines. The JDK's iterator also ends one in "Roe v. Wade", so the rule suits filings better. It knows nothing of Thai, whose snippets are cut at spaces.

A seeded test holds the skimmed matches equal to those from analyzing all of the text, and checks that each is shown once when enough snippets are asked for.
Lucene's highlighter is no longer a dependency.
