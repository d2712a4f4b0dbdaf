# A large document could not be taken down over slow links

Case: `takedown-over-slow-links`. A lead from a tester, a model, shown by the developer who took the leads, a model.

**How it showed.** With links of 1 MB/s between nodes, `takedown` of a 9 MB document gave up after 60 s: "the cluster could not look it up".

**Cause.** For an `_mget` with `_source=false`, and for the look-up of a receipt, the coordinator still fetched the whole document from a replica.

**Fix.** `Documents.getWithoutSources` fetches a source only if its version must first be stored on other replicas.

**Cost.** None.

**Still open.** While a replica may lack a large document, its look-up over such links can still fail. `--include-absent` looks nothing up.
The command promises to take down every id that a document has. But a read may only show a version that it has stored on a majority, and that takes the source.
`SlowAnswersTest.norDoesItWhileAReplicaLacksTheDocument` shows it, and is marked `@KnownBug`.

**Test.** `SlowAnswersTest.aReadWithoutSourcesWaitsForNone`.
