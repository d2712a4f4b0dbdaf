# Stored documents with empty objects were refused when put again

**Found by** a tester of the fixes, a model.

**How it showed.** Documents that 5c2822c0 had stored got a 400: one with `{}` where a dynamic template names `keyword`, and one with empty objects 22 deep.

**Cause.** Once templates applied to objects, `UnknownFields` checked the type and the depth of each new object, even if it would add no field.

**Fix.** An object that cannot be mapped is refused only if it holds a value. That scan builds no paths, so a very deep key stays cheap.

**Test.** `PutValidatorTest.anObjectWithNoValueFitsAnyTemplateAndDepth`.
