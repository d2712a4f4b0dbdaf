# A dotted key escaped its object's dynamic template

**Found by** an outside tester, a model. Its case is `a-dotted-key-escapes-its-objects-dynamic-template-for-good`.

**How it showed.** A template disabled objects named `sealed*`. A put of `"sealed.name"` created the object without it, so this and all later text there was searchable.

**Cause.** `UnknownFields` asked for an object's template only at a brace.

**Fix.** It enters each part of a dotted key as it enters a brace. Fields that were added wrongly stay until a reindex.

**Test.** `PutValidatorTest`.
