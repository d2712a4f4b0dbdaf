# A truncated citation finds any one of its letters

**Found by** a tester, a model. Its case is `a-truncated-citation-finds-every-document-with-one-of-its-letters`.

**How it showed.** Under the legal mapping, `S.Ct*` found "U.S. capital". `F.Sup*` found nothing.

**Cause.** The terms of the last word were taken as alternatives, though they follow each other. An unfinished word meets no rule of synonyms, and so stayed one term.

**Fix.** `TypedTerms` requires all those terms. Where a field has synonyms, it also looks for the parts of an abbreviation in a row. `pro-an*` found every "pro" where "an" is a stop word, and now needs a word that starts so.

**Test.** `SearchBoxTest.aTruncatedCitationNeedsAllItsParts` and `ConnectorsTest.aTruncatedSideNeedsAllItsTerms`.

**Cost.** Such a field runs one proximity query more for a pattern with a full stop inside it.
