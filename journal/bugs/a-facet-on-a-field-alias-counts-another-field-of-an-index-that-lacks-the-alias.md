# A facet on a field alias counts another field of an index that lacks the alias

**Found by** a tester, a model. Its case is `a-facet-on-a-field-alias-counts-another-field-of-an-index-that-lacks-the-alias`.

**How it showed.** `terms` of the alias `court` showed the values of another index's `name`.

**Cause.** An index borrowed the field from the union of the mappings, with its target's name.

**Fix.** It borrows it under the name that was asked for, and the union takes an alias's type from the index that has it.

**Test.** `PagesTest.aFieldAliasStandsForNothingInAnIndexThatLacksIt`

**Cost.** None.
