# A change of several indices gets 400, and changes some of them

**Open in part.** A tester, a model, found it. The case has this file's name.

**How it shows.** With the catalog's share of the heap nearly full, `PUT /logs-*/_mapping` gets a 400, yet 5 of 6 indices have the new fields. `_settings` takes the same path.

**Cause.** `IndexEditApi.remap` sends one `Remap` for each index, and the controllers hold each to `CatalogHeap` alone. Deleting, closing, opening and changing aliases each send one command for all their indices.

**Fix.** Before it sends any command, the coordinator adds up what all the mappings would gain (`CollectionOrders.requireRemappable`). That costs one more pass over the catalog.

**Still open**, from reading the code, and with no test. Some indices may change and others not if another change takes the room or deletes one of them meanwhile, or if one mapping alone is too large for a command. The cure is one command that remaps several collections, each at its revision. It changes a format, and was not tried.

**Test.** `RefusedEditTest`.
