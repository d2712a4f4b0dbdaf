# A search box finds nothing if `OR` joins two stop words

**Found by** an outside tester, a model. Its case is `a-search-box-finds-nothing-if-or-joins-two-stop-words-or-signs`. It was in no release.

**How it showed.** `NOTICE TO OR BY THE TENANT` missed that very text.

**Cause.** `LooseWords` spared only single words that a field omits.

**Fix.** It spares any clause whose words the field all omits. `the -storm` found nothing either, so an exclusion now counts as the other clause that a spared word needs.

**Test.** `SearchBoxPropertiesTest.aGroupOfStopWordsIsAsOneOfThem`.
