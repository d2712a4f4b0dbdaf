# `a % b OR c` finds what it excludes

**Found by** a tester, a model. Its case is `but-not-before-an-or-finds-the-documents-that-it-excludes`.

**How it showed.** `tax % income OR estate` found a tax on both.

**Cause.** `%` was rewritten as a minus on the next word.

**Fix.** `BoxOperators` lets `%`, and a `NOT` that follows an operand, govern the alternatives after them.

**Test.** `SearchBoxTest.anOperandIsWholeWithItsSigns` and `SearchBoxAlgebraTest`.

**Cost.** A stored `a NOT b OR c` now excludes `c` too, and is refused within an exclusion. `a -b OR c` has the earlier meaning.
