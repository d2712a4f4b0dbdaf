# `unmapped_type` does not let several indices be sorted

**Found by** a tester, a model. Its case is `unmapped-type-does-not-let-several-indices-be-sorted`.

**How it showed.** A sort over two indices got 400 if one lacked the field.

**Cause.** That index left the key out, so its hits could not be compared.

**Fix.** It takes the others' field, of which its shards find every value missing.

**Test.** `PagesTest.anIndexThatLacksASortedFieldHasEveryValueMissing`

**Cost.** None.
