# Deeply dotted fields killed each coordinator

**Found by** the tester of memory, a model. Its case is `one-word-put-into-an-index-of-deeply-dotted-fields-kills-each-coordinator`.

**How it showed.** An index had 990 fields with 480 dots in each name. A put of one word ran its coordinator out of heap.

**Cause.** `SourceParser` and `UnknownFields` kept a string for every object around every field, which grows with the square of a name. `_field_caps` did too, and the check for clashes and `FieldRules.at` took that much time. Nested objects also let a request of 70 KB spell names of 36 million characters.

**Fix.** `PathSet` finds what lies in an object among the sorted paths themselves. `_field_caps` lists objects down to depth 20, and a mapping's full names may have four million characters. A limit on depth would not have helped the mappings that are stored already.

**Test.** `CostlyMappingTest`.
