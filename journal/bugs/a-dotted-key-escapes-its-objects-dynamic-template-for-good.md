# A dotted key escapes its object's dynamic template

**Open. Found by** an outside tester, a model. Its case is `a-dotted-key-escapes-its-objects-dynamic-template-for-good`. No fix has been tried.

**How it shows.** A template disables objects named `sealed*`. A put of `"sealed.name"` creates the object without it, so this and all later text there is searchable.

**Cause, as read.** `UnknownFields.members` asks `FieldGuesser.ofObject` only at a brace, and not at a dot.

**Test.** `OpenBugsTest.aDottedKeyGetsItsObjectsTemplate`, which is expected to fail.
