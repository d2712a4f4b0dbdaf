# A sentence ended after an abbreviation in capitals

Found by a tester, a model, on 622e13dd.

**How it showed.** `smith /s holdings` missed "SMITH v. ACME CORP. HOLDINGS", and `harv /s rev` most of "Harv. L. Rev.".

**Cause.** The only sign of an abbreviation was a list, compared with exact case.

**Fix.** `Abbreviations` also goes by capitals, by a word's shape and by the next word. See [where sentences end](../sentence-ends.md).

**Cost.** A few more sentences run into the citation after them. No index changes.

**Test.** `PassageBreaksTest`.
