# Required words with a synonym match by half of it

**Found by** an outside tester, a model. Its case is `required-words-with-a-synonym-match-by-half-of-it`. It was in no release.

**How it showed.** `heart AND attack` found "cerebral infarction".

**Cause.** `JointWords` joined the synonym's words by the default operator.

**Fix.** It always requires them all.

**Test.** `SearchBoxPropertiesTest.halfOfASynonymIsNone`.
