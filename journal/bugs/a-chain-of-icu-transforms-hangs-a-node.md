# A chain of ICU transforms hangs a node

**Fixed** before any release had it.

**How it showed.** An `icu_transform` whose `id` was `Any-Name` nine times was accepted. A search for one five-letter word then held the node's event loop, and it answered no HTTP request.

**Cause.** The budget was charged before the whole chain, and the term's length checked after it. Each transform in between made the term about twenty times as long.

**Fix.** A chain works on a copy of the term that checks its length, and charges the budget, at each replacement. Running each transform as a filter of its own would change what a filter on the whole chain means. `LaterPartsTest` compares chains with ICU's own results.
