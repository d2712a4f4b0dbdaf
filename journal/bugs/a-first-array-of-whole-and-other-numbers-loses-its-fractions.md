# A first value of `[1, 2.5]` lost its fraction

**Found by** the clients' tester, a model. Its case is `a-first-array-of-whole-and-other-numbers-loses-its-fractions`.

**How it showed.** The new field became a `long`, and its sum was 3.

**Cause.** The first element alone decided the type.

**Fix.** If the document that adds a field has a whole number in it and then another, quoted or not, the field is chosen as for a `double`. That holds across the objects of an array too. Refusing the document would have broken programs in JavaScript, which writes 1.0 as 1.

**Test.** `PutValidatorTest.addsTheFieldsThatADocumentCallsFor`.
