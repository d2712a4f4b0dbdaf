# Large documents in fields with sub-fields exhausted every replica's heap

Cases: `large-tables-in-a-field-with-a-sub-field-kill-every-replica-for-good` and
`one-document-kills-every-replica-at-each-start-with-many-sub-fields`.

**Found by** the storage tester and the stress tester, both models.

**How it showed.** Five tables of 12 MB in a field with one sub-field ended three nodes of 512 MB. One document of 30 MB in a field with 80 sub-fields ended three of 2 GB. The puts were in the logs, so restarts ended too.

**Cause.** A document's size was limited by the heap, but a value is analyzed once for each field that takes it. The limit on words did not depend on the heap, and counted neither keywords nor text without words.
The next large document was also analyzed while the last was being flushed, and "large" went by the source's size alone.

**Fix.**

- `DocumentRoom` sums characters, terms and different terms over all fields and sub-fields, and a coordinator refuses what would take over two fifths of its heap, or 512 MiB. The error names the heap that is needed. Replays, moves and migrations do not ask.
- A restore is held to the heap that the node has, without the cap. It had also skipped the limit on a document's size.
- `Preparer` weighs a change by its size times the most fields that share a value. Heavy ones are indexed one at a time across writes, imports and migrations, and a write first waits for room in the buffers.
- So that logs which hold such documents already can be replayed, fields that index one value in the same way share one analysis, and the buffer's scratch arrays go by different terms and not by words.

**Cost.** A large put may wait for a flush. In a mapping with many sub-fields, smaller documents count as large, and are indexed by one thread.

**Tests.** `SourceParserTest.countsTheHeapForEverySubField`, and `SmallHeapTest.theLargestDocumentsThatAreTakenFitWhateverTheMapping`, which puts four of about the largest accepted documents of six shapes at once into 128 MB.

On real processes, both cases' clusters were stopped by f9b1651 and then opened green under the fix, with the same heaps. Six accepted tables of 8.2 MB, sent at once to nodes of 512 MB with the sub-field, were all stored.
