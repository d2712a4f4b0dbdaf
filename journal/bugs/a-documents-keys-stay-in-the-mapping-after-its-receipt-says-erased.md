# A document's keys stay in the mapping after its receipt says erased

**Partly open. Found by** a tester, a model. The case has this file's name.

**How it shows.** A document with a name as a key is put into a dynamic index, and taken down. The name stays in the mapping and on every disk. A later put that got 410 added its keys too.

**Fixed: a refused put adds no field.** `DynamicDocuments` first reads the ids of the puts that need new fields, and answers 410 or 409 from that. It costs one read in a call that waits for the controllers anyway. A takedown that lands between that read and the new mapping still leaves the keys, as if the put had come first. `LiveMappingTest.aPutThatIsRefusedAddsNoField` tests it.

**Open: names that are mapped already.** These were worked through against the code, and none was built.

| cure | what stands in the way |
| --- | --- |
| Remove a field once no document has it | A version stores the number of fields that it was written under, and a mapping may only continue the last one, so a field can only be renamed to a blank. That needs the gate that hears every replica, a rewrite of every segment of the index, since each has all names, and the manifest, each node's kept catalog and a compaction of the controllers' log, all before `erased`. Nothing records which fields came from a document and which from an operator, who may have declared one that only this document used. |
| Store only hashes of dynamic names | `GET _mapping`, patterns of fields and `fields` all need the names. |
| Withhold `erased` while such a field exists | It would wait for ever, for any document that happened to be the only one with an ordinary field. |

The first is possible, and is a feature of its own. Until then the manual says to set `dynamic` to `false` where keys are data.

**Test.** `ErasureTest.aFieldThatOnlyAnErasedDocumentHadLeavesTheMapping` of the system tests is expected to fail.
