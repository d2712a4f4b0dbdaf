# One word served both sides of a connector

**What users saw.** `neglig! /p negligence` found a lone "negligence", and `"red light" /s light` a lone "red light". Chains of distances had the same fault, as in `truck /5 truck /5 driver`.
In `a /2 b /2 c /s d`, the `a` could lie in another sentence.

**Cause.** Connectors were made into Lucene's intervals. Those know where a part begins and ends, and not which words it took. Unordered parts may overlap unless they are equal.
The first word of a chain of distances was only a filter, and so lay outside the match.

**Rejected.** `unordered_no_overlap`, which two plain words already used. It loses the `c` between the other two in `a /5 b /s c`, and in `a /s b /s c`.
Every order of the parts would find the latter, but six parts have 720.

**Fix.** A chain is a rule of its own, and `ChainFinder` gives each of its words a position of its own. It moves a window over the text, and backtracks only in one that holds every word.
It remembers failures, with the positions taken that another word could have had. So the work grows exponentially only where many parts fit the same words, and the deadline then ends it.
A connector of a sentence or paragraph now limits the distance between its two neighbours, and not the gaps of the whole chain.

**A wrong guess.** We took a match to be no shorter than its parts together. In `"court of the state" /3 supreme`, "supreme" may have the place of a stop word.
The slack was then below zero, and the frequency infinite or negative, so hits were misranked or dropped. Such a match now counts as one without slack.

**Cost.** Microseconds to find all matches in a made-up text of 3,000 words: the best of 200 rounds, by turns, from a loop that is not committed. Reading the positions and the text comes on top.

| each word's share of the text | distance | Lucene | with bisection | from the last place, as built |
| --- | --- | --- | --- | --- |
| 6%, 0.2% | 5 | 5.7 | 4.3 | 4.0 |
| 6%, 0.2% | 100 | 3.8 | 10.4 | 7.0 |
| 6%, 3.5% | 5 | 10.3 | 41.9 | 11.6 |
| 6%, 3.5% | 100 | 6.7 | 86.7 | 21.1 |
| 6%, 3.5%, 0.2% | 100 | 5.9 | 57.4 | 28.1 |

**Tests.** `ChainFinderTest` compares 10,000 random chains with every way of placing their words. `ConnectorsTest` has the examples.
