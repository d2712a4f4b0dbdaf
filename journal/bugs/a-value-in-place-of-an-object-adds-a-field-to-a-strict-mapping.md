# A value in place of an object added a field to a strict mapping

**Found by** the fixer of mappings, a model, by a comparison with OpenSearch 3.9.

**How it showed.** An object held only a disabled one. A put with a number in its place got 201, and the strict mapping gained a field of that name.

**Cause.** `UnknownFields` asks for no rule at a known object, and left it to `SourceParser` to refuse a value there. That knows only the objects that have fields.

**Fix.** `UnknownFields` refuses the value.

**Test.** `PutValidatorTest.refusesADocumentWithTheCause`.
