# A change of several indices got 400, and changed some of them

**Found by** a tester, a model. The case has this file's name.

**How it showed.** With the catalog's share of the heap nearly full, `PUT /logs-*/_mapping` got a 400, yet 5 of 6 indices had the new fields. `_settings` takes the same path.

**Cause.** The coordinator sent one `Remap` for each index, and the controllers judged each alone.

**First fix.** The coordinator added up what all the mappings would gain before it sent any. That left races with other changes, and a mapping too large for a command.

**Fix.** One command, `RemapAll`, has every new mapping and each index's revision. It takes effect only if none has changed. Otherwise `MappingEdits` edits the changed ones again and retries. An index that is deleted meanwhile is left out.

The indices are changed in turn, behind the first fix, before feature version 7, if their mappings take over 4 MiB together, or once a quarter of the timeout has gone on retries. A refusal that comes after the first index is then a 500 that says so. So a 400 always means that nothing has changed.

**What failed.** At first every such change was one command. On real nodes, 11 mappings of 1.9 MB never got in within 60 s while a client added two fields a second, and commands of 20 to 30 MB [unseated the leader](very-large-mappings-can-unseat-the-controllers-leader.md). Sending 11 of 3.8 MB side by side, as earlier, ended in a 500. In turn they took 25 s.

**Test.** `RefusedEditTest`. No test reaches the late refusal.
