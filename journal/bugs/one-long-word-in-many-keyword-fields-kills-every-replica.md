# One long text in many keyword fields filled the heap of every replica

Case: `one-long-word-in-many-keyword-fields-kills-every-replica`. Found by the design reviewer, a model.

**How it showed.** A `multi_match` of 1.9 MB over 400 keyword fields ended all three nodes.

**Cause.** The limits held for a request as it was sent, and not once its fields were expanded. Each field's
term took three bytes a character. By reading, 60,000 clauses over 1,000 fields would have filled the
coordinator in the same way, before the limit of 1,024 was checked.

**Fix.** `FieldExpansion` counts clauses, characters and patterns of fields before they are built. A term that
is longer than any indexed one matches nothing and is not sent. Terms are charged to the account. A text is
analyzed once for each analyzer, even if the fields take turns.

**Cost.** Three new limits, which the manual lists.

**Test.** `SearchLimitsTableTest`, the cases of every field, and
`SearchApiTest.refusesQueriesThatTheirFieldsMultiply`.
