# A dynamic template for objects is ignored

**Open. Found by** an outside tester, a model. Its case is `a-dynamic-template-for-objects-is-ignored-so-their-text-is-searchable`. No fix has been tried.

**How it shows.** A template that matches `sealed*` by name and sets `"enabled": false` is never applied, so the text in such an object is searchable.

**Cause, as read.** In `FieldGuesser.fromTemplate`, a template for any type fits every kind of value but an object.

**Test.** `OpenBugsTest.aTemplateForAnyTypeFitsAnObject`, which is expected to fail.
