# `load` maps a new field by any record, and not by the first

**Open. Found by** the clients' tester, a model. Its case is `load-maps-a-new-field-by-any-record-and-not-by-the-first`. No fix has been tried.

**How it shows.** A file starts with `"fee": 9.99` and a date, and later records have `10` and `""`. The fee becomes a `long`, and the date text.

**Cause, as read.** `Lanes` deals the records among 12 bulks that are sent at once, and the first to arrive sets the types.

**Test.** None yet.
