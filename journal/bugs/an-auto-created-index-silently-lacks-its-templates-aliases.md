# An auto created index silently lacks its template's aliases

**Found by** a tester, a model. Its case is `an-auto-created-index-silently-lacks-its-templates-aliases`.

A template named a write index for an alias, and each later index was created with no alias at all.

**Cause.** The aliases were refused after the creation.

**Fix.** The controllers refuse the creation. A put that would create the index gets a 400 with the reason. See [the record of copies](../record-of-copies.md).

**Test.** `SwapsTest.anIndexIsNotCreatedWithoutItsAliases`.
