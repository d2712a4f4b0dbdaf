# A section sign swallows the operator before it

**Found by** a tester, a model. Its case is `a-section-sign-swallows-the-or-or-not-before-it`.

**How it showed.** `claim NOT § 1985` found just the documents that cite § 1985.

**Cause.** The lone sign took the waiting operator or name, and analysis then dropped it.

**Fix.** In [the grammar](../search-box-grammar.md), signs are part of the operand beside them.

**Test.** `SearchBoxTest.anOperandIsWholeWithItsSigns` and `SearchBoxAlgebraTest`.

**Cost.** None.
