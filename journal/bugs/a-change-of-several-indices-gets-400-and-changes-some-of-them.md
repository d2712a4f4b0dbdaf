# A change of several indices gets 400, and changes some of them

**Open.** A tester, a model, found it. The case has this file's name.

**How it shows.** With the catalog's share of the heap nearly full, `PUT /logs-*/_mapping` gets a 400, yet 5 of 6 indices have the new fields. `_settings` takes the same path.

**Cause.** `IndexEditApi.remap` sends one `Remap` for each index, and the controllers hold each to `CatalogHeap` alone. Deleting, closing, opening and changing aliases each send one command for all their indices.

**No fix has been tried.** The cure is one command that remaps several collections, each at its revision. That changes a format, and the command must fit in an entry of the controllers' log. A check of the sum at the coordinator would cover this case, but not two changes that race.

**Test.** `RefusedEditTest`, marked as a known bug.
