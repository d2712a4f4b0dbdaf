# `load` said what was not so

Cases: `load-indexes-nothing-and-says-loaded`, `load-counts-lines-that-it-overwrote`, `load-names-the-wrong-cause`, `compact-date-lands-in-1970`. Found by a tester, a model.

**How it showed.** An export of elasticdump gave "1 loaded", and no search found it. Three lines with one id gave "3 loaded". A file in xz was told to be saved as UTF-8. Of a JSON array only the last record was stored. `19200105` was dated 1 January 1970.

**Cause.** `load` counted acknowledgements, and knew nothing of the mapping or of any form of file but one.

**Fix.** It first reads the mapping, and holds each record against it (`MappingFit`). It counts each record by what is true of it at the end (`LoadReport`), and reads arrays with a streaming parser. Commons Compress names the compression.

**Options that were not taken.**

- Refusing a document that no word finds. A scanned filing with a link and no text is worth storing, so it is stored and counted apart. The command fails only if no document has an indexed word while some have words elsewhere.
- Taking `"result": "updated"` for an overwritten line. It cannot tell one from a second run, so `load` keeps a 64-bit hash of each id, in up to half of its heap.
- Reading compact dates in every date field. A replica analyzes a stored document again whenever it copies it, so replicas of an existing collection would then disagree. The new default field has a `format` instead, and `load` refuses the number where there is none.

**Cost.** One more request, and a pass over each record on the reading thread.

**Test.** `JsonRecordsTest`, `FileDocumentTest`, `MappingFitTest`, `CommandLineTest.loadCountsAsLoadedOnlyWhatAWordWillFind`.
