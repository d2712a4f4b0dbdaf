# `load` maps a new field by any record, and not by the first

**Found by** the clients' tester, a model. Its case is `load-maps-a-new-field-by-any-record-and-not-by-the-first`.

**How it shows.** A file starts with `"fee": 9.99` and a date, and later records have `10` and `""`. The fee becomes a `long`, and the date text.

**Cause.** `Lanes` deals the records among 12 bulks that are sent at once, and the first to arrive sets the types.

**Fix.** `DocumentLoader` waits for the answer to a record that adds a field before it reads the next. That costs three round trips for each such record.

**Test.** `LoadTest.eachNewFieldGoesByItsFirstRecord`.
