# One saved search that no longer fits stops all alerts

**Open.** Save a `query_string` of 100 short prefixes and no `fields`, in an index with two fields. Add two text fields. The search now has over 256 prefixes, so every `percolate` that tries it gets a 400 that names it, until it is edited or deleted. In a dynamic index any put can add those fields.

To pass over it would lose its alerts in silence, and `coverage` can name only shards. The answer needs a list of the saved searches that failed.
