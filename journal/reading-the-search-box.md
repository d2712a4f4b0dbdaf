# Years, wildcards, colons and ids in the search box

The box turns what a person types into a `query_string`, and so took over OpenSearch's readings. On 11,300 real documents:

| typed | gave | gives |
| --- | --- | --- |
| `published:2019` | 0, the documents of 1 January | 109, as the facet has it |
| `published:[1990 TO 1991]`, `published:>2019` | 6, 209 | 13, 100 |
| `wom*n` | one document with "Wom-" and "n." | what `body:wom*n` gives, and the titles' |
| `News briefs:June 21, 2009` | a 400 about the field `briefs` | that document |
| An id | nothing | that document |

`query_string` keeps OpenSearch's readings.

## A year with no field

Reading a year as all of it in every field would make `42 U.S.C. § 1983` find whatever was published in 1983. It matched the first of January before, which was no better. Now it matches no date.

## A colon

`kidn:news` must stay an error, or `-kidn:news` would exclude nothing in silence. Nothing in the text tells it from `Party:the general`.

| option | why not |
| --- | --- |
| Refuse only names that are close to a field's | `author:smith` is close to none, and would find nothing with no word of why. |
| Take a capital after the colon for a title | One of the five real titles has none, and `author:Smith` has. |
| **Search for the text, and refuse if nothing has it** | Chosen. The collection decides. |

The tokenizer keeps a colon between letters inside the word, so that text is found only where it really stands. Before a digit or a quote it does not, and
`year:1983` would find every "year 1983". That form is looked for only in `title`. Under `NOT` or beside `OR` a hit proves nothing, so there the name is refused at once.

## A wildcard

`M*A*S*H` is a title and `col*r` a pattern. Searching both ways always would let `col*r` find "Col. R. Smith". So only a word with a capital or a digit is searched both ways.

## Measured

Each of the 11,300 real titles was pasted whole, and 11,299 found their document. The other has `men's -49kg`, which reads as an exclusion.
Of every tenth id, all 1,130 came first. The added clause for an id costs nothing that shows: 2.0 ms a search with it and without, through HTTP on 136,000 documents.

## One grammar of words

The box and the connectors each had their own patterns for a word's operators, and what a pattern missed was stripped by the analyzer in silence. `TypedWord` now reads a word for both.
A seeded test types real passages in every form, with a decoy in which the same words stand far apart. On 60 passages in a folded field it failed 265 checks before.

| question | chosen | rejected |
| --- | --- | --- |
| A lone sign beside a connector | It joins the next word, as a phrase. | Skipping it, which a field that indexes signs must not do. |
| A stop word for a side | A 400 | Leaving it out, which dropped its connector. Matching nothing would be as silent. |
| A fuzzy word that the field cuts or stems | Near the whole, or near each piece. A stem is exact. | A fuzzy stem, by which `running~` finds "gun". |
| A wildcard with a tilde, or a phrase with an operator and a slop | A 400 | Ignoring one of them |
| `5~6` | Text, since it is a range | |

An `OR` or `NOT` with no operand was left out, so `Portland, OR` found every Portland. It is now a word. A 400 would refuse pasted titles such as "GUILTY OR NOT". A dangling `AND` changes no hit, and is still left out.

## Details of the behaviour

- A stop word, or a sign such as `§`, is optional for a document that has a field which does not index it. Two words also find a synonym of the two.
- An `OR` or `NOT` that lacks an operand is a word. A word with both a wildcard and a tilde gets a 400. A wildcard with a digit or another sign finds the literal text too, and `*tional` the word itself.
- Beside other words an id matches too, unless it is a plain word or number.
- If a number or a quote follows the colon of a name that is no field, the text must be in `title`. Such a name always gets a 400 if it is excluded or the text has `OR`.
