# `load` stopped behind nginx with its default body limit

Case: `load-stops-behind-nginx-with-its-default-body-limit`. Found by the tester of the clients, a model.

**How it showed.** With a line of 1.5 MB, or many of 8 KB, `load` failed, named no line, and said "0 loaded" of 2,201 that were stored.

**Cause.** A 413 was handled only for a bulk of one line. `Lanes.close` threw at the first failed lane, before the others' answers were counted.

**Fix.** `load` and `takedown --file` halve a bulk that gets 413, down to single lines. Every lane is awaited.

**Cost.** Each bulk that is too large is sent once in vain. A load that fails ends only once its other bulks have.

**Test.** `BulksOfCommandsTest.aLoadSplitsABulkAndNamesTheLineThatIsTooLong` and `aTakedownSplitsABulk`. The count after a failed lane has no test.
