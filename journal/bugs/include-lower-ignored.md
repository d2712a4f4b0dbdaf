# `include_lower` was ignored beside `gte`

Case: `include-lower-ignored`. Found by a model, from public reports.

**How it showed.** A range with `gte` and `include_lower: false` matched its bound.

**Cause.** The flag was read, and applied only to `from`.

**Fix.** A flag that contradicts `gt`, `gte`, `lt` or `lte` gets a 400 that names both. One that agrees is
taken.

**Cost.** None.

**Test.** `refused-searches.csv` and `queries.csv`, in `SearchApiTest`.
