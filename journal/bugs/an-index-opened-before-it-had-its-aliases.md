# An index opened before it had its aliases

An index was created, opened, and only then given the aliases of its template or its request. A put through another coordinator could be acknowledged in between, and a search of the alias then missed it.
If the creator died in between, the aliases never came, since nobody creates an index that exists.

**Fix.** The command that creates it has the aliases too. One that stood for another lineage joins the two in the same step, which is safe because the index opens only once its lineage is settled.
The creator still sends them again afterwards. That fences the alias's other indices, and gives the 400 of aliases that cannot be added.

**Rejected.** Refusing the whole creation for such aliases. A shipper would lose its writes over a template that it cannot see.

**Tests.** `CatalogTransitionTest.aNewIndexHasItsAliasesBeforeItOpens` and the one after it.
