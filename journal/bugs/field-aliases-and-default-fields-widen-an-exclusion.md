# Field aliases and default fields widen an exclusion

**Fixed** before any release had them. Each made a `must_not` match more, in a takedown by query or an alias's filter. `ArchiveOptionsTest` has all three.

| how it showed | fix |
| --- | --- |
| Under `"dynamic": false`, a document with `"sealed": true` was stored though `sealed` was a field alias. No query on that name found it. | The write gets a 400, as it did under the other rules. |
| `exists` of an object passed over the field aliases in it. | It counts their fields. |
| A new `index.query.default_field` changed a filter's `query_string`, and the alias showed what it had hidden. | The change gets a 400 if any filter would read differently. |

**Left as it is.** A field alias may be added under a name at which earlier documents stored a value. The name then means the alias's field, and those documents cannot be written again until the value is removed.
