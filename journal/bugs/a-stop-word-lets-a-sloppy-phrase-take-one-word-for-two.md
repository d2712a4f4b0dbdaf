# A stop word let a sloppy phrase take one word for two

**Partly open. Found by** a tester, a model, who attacked [the first fix](a-sloppy-phrase-takes-one-word-for-two.md). The case has this file's name.

**How it showed.** Under `stop` and then the synonyms `car, auto`, `"car to car"~2` found "damages upon appeal, and a car".

**Cause.** The filter that keeps the two words apart is a row of choices, which has no place for a stop word's gap beside a synonym. So such a phrase ran with no filter.

**Fix.** The filter need only be no narrower than the readings, so those gaps are added to its slop.

**Open** where a stop filter that follows the synonyms drops the first word of a longer one under `synonym_graph`, as in `car, the motor`. Its choices cannot be read one by one, so the phrase still has no filter. One word also still stands for two if a second one lies just outside the slop, but inside the filter's wider one. A filter with a row for each way of counting the gaps should be exact, and was not tried.

**Tests.** `PagesTest.soDoesOneWithAStopWordBesideASynonym`, and two that are expected to fail: `soDoesOneWhoseSynonymHasLostAStopWord` and `andASecondWordJustOutsideItsSlopDoesNotCount`.

**Cost.** Such a phrase is matched twice.
