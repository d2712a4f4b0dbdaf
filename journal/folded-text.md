# Finding text as people type it

**The problem.** Of 123 real documents with the name, `O'Connor` found 113 and `O’Connor` 10. Words from PDFs were not found at
all if they had a ligature, a soft hyphen or a separate accent. The default fields were analyzed as OpenSearch does it.

## What the real text has

The sample of 11,300 documents has 68 million characters, of which 71,611 are not ASCII. Counting what stands between two letters changed the design.

- 5,600 curly apostrophes, beside 48,370 straight ones.
- 64 grave accents. All but a few of some thirty that were read are apostrophes: ``M`Culloch``, ``Hawai`i``.
- 1,802 soft hyphens, of which **one** is between two letters. Nearly all the others end a line, in the middle of a word. The wrong guess was that dropping soft hyphens would do.

## Options

| analyzer | `o'connor` | `hawai'i` | documents with the stray word `ment` | `Roe²`, `Coke™` | `OʼHara`, `O´Hara` | ns a character in Lucene |
| --- | --- | --- | --- | --- | --- | --- |
| Standard | 113 | 1 | 37 | `roe`; `coke` | Two other words | 10 |
| ICU's folding filter after the tokenizer | 123 | 1 | 37 | `roe`; `coke` | `ohara`; `o`, `hara` | 17 |
| ICU's folding before it, as a filter of characters | 123 | 1 | 37 | `roe2`; `coketm` | The same | 28 |
| A dozen signs respelled before it, and folding after it (chosen) | 123 | 2 | 34 | `roe`; `coke` | `o'hara` | 24, before ASCII was kept from ICU |

Folding first glues footnote numbers to words. Folding last comes too late for a sign at which the tokenizer splits, and it
leaves a narrow no-break space inside a term, so that `§ 1983` typeset with one gives ` 1983`. The respelling is char for char, so no offset needs correcting.

Dropping apostrophes altogether would also join `Hawaii` and `Hawai'i`. It was not tried: it makes `we'll` `well`, and changes plain ASCII.

`{"type": "text"}` stays `standard`, since a mapping means what it does in OpenSearch, and an earlier backup's mapping says just that.
`term`, `prefix` and `wildcard` are folded too. Otherwise `{"term": {"body": "café"}}`, which used to find that word, would find nothing.

## Snippets

Snippets skim a text's bytes for places where a term may begin, which folding breaks: `ﬁ` is two letters. Analyzing every
word beyond ASCII would cost Russian text all of the gain. Instead each char's byte is now that of its folded form, where that is
one char wherever it stands. The other 4,351 chars get a mark, and only the words that have one are analyzed regardless.

## Cost

Nanoseconds of one thread's processor time for each byte of source, on half of the sample, as the best of 15 to 25 passes. The
machine, an AMD EPYC, was busy: the same build gave 3.0 and 4.2 on the real text in two runs. The snippets are of a phrase of two words.

| | analysis at `6880e6d3` | folded | snippets at `6880e6d3` | folded |
| --- | --- | --- | --- | --- |
| The real text without its other characters | 2.85 | 2.83 | 0.78 | 0.76 |
| The real text | 3.0 to 4.2 | 3.5 | 0.75 to 0.82 | 0.72 |
| The same with Cyrillic for its small letters | 16.9 | 22.8 | 6.1 | 3.7 |

ASCII still goes through `AsciiWords`. Replacing grave accents in a copy of the string made it 2.98, so they are replaced in its bytes.
