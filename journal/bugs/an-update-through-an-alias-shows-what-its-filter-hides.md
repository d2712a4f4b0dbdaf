# An update through an alias showed what its filter hides

**How it showed.** An empty `_update` with `_source` answered with a sealed filing. Without `_source`, a `noop` confirmed a guess at its text. A conflict gave its version, and `_backup` of the alias gave every document.

**Cause.** An update read the index, and not the name.

**Fix.** `UpdateRounds` reads each update through its own name's filter, as a `GET` does. A hidden document is missing, and an upsert of it is a conflict, since to create it would destroy it. No conflict through a filter has details, and a backup or restore must name the index.
A put, delete or takedown by id still reaches a hidden document, as in OpenSearch. A put cannot hide that an id is taken, and a delete that spared an embargoed document would let it be published. A limited key may do none of these.

**Test.** `AliasFiltersTest.noUpdateOrConflictTellsOfAHiddenDocument` and `eachUpdateOfABulkGoesByItsOwnName`.

**Cost.** One search for each round of updates through a filter, and two if a document is hidden.
