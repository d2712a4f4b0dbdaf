# A hyphen hides an excluded stop word among alternatives

**Found by** a developer, a model, from a lead that `-will-trust` might exclude too much.

**How it showed.** Where both words are needed, it excludes exactly what `will-trust` finds, which in an English text is "trust". That is the manual's idle stop word, and an index without `will` can do no better. But under `OR` it excluded too little: a takedown of `estate -will-trust` took a document with "will", though `-(will trust)` is refused for just that reason.

**Cause.** `Fields.checkAlternatives` cut the text only at spaces and a few signs.

**Fix.** It also reports a piece of a word that the field does not index, if the word gives the same terms without it. So `u.s.a.` still passes.

**Test.** `WidenedExclusionsTest`.

**Cost.** Such a job, filter or new saved search gets a 400, and so do the reads of an alias that already has such a filter.
