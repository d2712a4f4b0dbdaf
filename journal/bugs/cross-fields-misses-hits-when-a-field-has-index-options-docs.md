# `cross_fields` misses hits when a field has no positions

**Found by** a tester, a model. Its case is `cross-fields-misses-hits-when-a-field-has-index-options-docs`.

**How it showed.** "john smith" with `and` missed a document with one word in each of two fields.

**Cause.** Each field without positions was a group of its own.

**Fix.** Fields are grouped by their analyzer alone, and such a field takes the words of a synonym in place of its phrase.

**Test.** `FieldOptionsInSearchTest.crossFieldsTakesSuchAFieldTogetherWithTheOthers`

**Cost.** None.
