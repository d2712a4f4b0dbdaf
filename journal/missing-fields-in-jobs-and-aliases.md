# Missing fields in jobs and aliases

A dynamic index takes a name that it lacks as an empty field. `must_not` on `hled`, for `held`, then took down all five filings where one was meant, and an alias with that filter served the held ones.
`allow_unmapped_fields`, `"enabled": false` and a query string's `lenient` did the same on any index.

| option | outcome |
| --- | --- |
| Refuse every missing field when an alias is made, as was proposed | It breaks each template and each `PUT /{index}` whose alias is older than its fields, and does nothing for the aliases that are stored. |
| Refuse only names that are close to a field's | `sealed` for `is_secret` is close to none. |
| Give a missing clause its worst value: false where wanted, true where excluded | Safe, but the alias would show nothing and never say why. |
| Follow negation through each grammar | Three parsers need a rule each, and it misses two ways to widen with no negation: a slip in `quote_field_suffix` falls back to the stemmed field, and a slip among `fields` can lose the one field that keeps a stop word. |
| **A missing field is harmless only if its clause comes to `MatchNone`, and is under no `must_not`** | Chosen. `MissingFields` knows no type of clause. It is checked whenever a filter is read, so it covers templates and stored aliases. |

It refuses some filters that could only have narrowed, such as a `multi_match` of one mapped and one awaited field, or a double negation. Mapping the field ends that.
Nothing tells a slip from a field that no document has had yet, so a well-spelled `must_not` gives a 400 until then too.

A job refuses even a harmless name, since a takedown that finds nothing because of a slip leaves the documents in view. Two uses would have broken for no gain, and still work: a pattern over indices of which only some have the field, and clearing an index that has no field yet.

A search pays one test of an empty list for each clause. Only jobs and filters rewrite the clauses that were noted.
