# A change of several indices got 400, and changed some of them

**Found by** a tester, a model. The case has this file's name.

**How it showed.** With the catalog's share of the heap nearly full, `PUT /logs-*/_mapping` got a 400, yet 5 of 6 indices had the new fields. `_settings` takes the same path.

**Cause.** The coordinator sent one `Remap` for each index, and the controllers judged each alone.

**First fix.** The coordinator added up what all the mappings would gain before it sent any. That left races with other changes, and a mapping too large for a command.

**Fix.** One command, `RemapAll`, has every new mapping and each index's revision. It takes effect only if none has changed. Otherwise `MappingEdits` edits the changed ones again and retries until the timeout. An index that is deleted meanwhile is left out.

**Cost.** Feature version 7: until then indices are changed one by one, behind the first fix. The different mappings of one request must fit one command of 32 MiB, or it gets a 400 and changes nothing. Equal ones count once. A load that keeps adding fields to these indices makes it retry.

**Test.** `RefusedEditTest`.
