# The search box has a grammar

## The problem

`SearchBox` rewrote text into a `query_string`, and `ConnectorReader` read the same text again, with backtracking, to find chains. Neither knew what an operand was. So an operator went to whatever piece came next: the sign of `§ 1985`, or the number of `401(k)`. Two releases patched that sign by sign, and testers then showed seven more cases.

## The options

- **More patterns.** The sign had been fixed for connectors alone, and came back for `OR`, `NOT` and names. Each fix had to be made in two readers, and then survive Lucene's.
- **A tree that is printed as a query string.** That keeps the escaping, and the box's branches in `QueryString`.
- **A tree from which the query is built.** This was chosen. `BoxTokenizer` cuts, `BoxParser` reads operands, `BoxOperators` applies precedence, and `BoxQueries` builds. `QueryString` no longer knows of the box. `LooseWords` still decides about stop words and synonyms, which depend on neighbours.

## Choices within it

- **A sign stays a clause of its operand.** To drop it would be wrong under `whitespace`, which indexes it. To make one word of `& news` would lose the keyword "news". In a keyword, `§ 1983` is one value, but `currency:€ bonds` is not.
- **`401(k)` is a word, not a phrase.** It needs all its terms in one field, as `21-cv-88` does. So it finds what it found when pasted, and works in a field without positions.
- **A `NOT` between operands binds less tightly than `OR`. The minus, and a `NOT` that leads, bind more tightly.** The manual said that `OR` joins the words beside it and binds most tightly, and `a NOT b OR c` gave documents with `b`. A minus touches its word, and `a OR -b` has always been a union. A refusal would have stopped stored searches. The new reading only narrows a stored filter, except within an exclusion, and there it is refused.
- **An `OR` beside what can be no side joins the whole chain.** The earlier reader did so by backtracking, and saved searches may rely on it.
- **`year:1983` is still looked for only in the title** if `year` is no field. In the body it would find any "year 1983" and hide the slip. A name that ends in a full stop is an abbreviation, which settles `46 App.:1247`.

## Wrong guesses

- The first parser let every `NOT` govern its alternatives, let a minus before `(a /5 b) OR c` govern only the first, and joined trailing signs to an excluded operand. Each changed what stored filters show, and [the last let a takedown widen](bugs/punctuation-after-an-exclusion-lets-a-takedown-take-what-it-excludes.md). A comparison of 2,055 random texts with 0.6 had shown the second, and it was taken for an improvement.
- The first version of the test of set algebra excused operands that find nothing by themselves. Nine of its seeds failed all the same, because [an exclusion beside a stop word added hits](bugs/an-exclusion-beside-a-stop-word-adds-hits.md). With that fixed it needs no excuse.
- To analyze a whole prefix and open its last term, as the report on `cjk` proposed, would apply a synonym of two words to a word that is not finished. So the text is still cut, except where terms overlap.
