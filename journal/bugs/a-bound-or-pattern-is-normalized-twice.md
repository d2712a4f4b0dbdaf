# A bound or a pattern is normalized twice

**Found by** the seeded property `OwnTextTest`, before any release had it. Under the normalizer `uppercase`, `asciifolding`, the query string `[Straße TO Straße]` missed "Straße".

**Cause.** The first form of `TermSpelling` put a keyword's bound through its normalizer twice. It also folded a search box's pattern before the field's `mapping` filter saw it.

**Fix.** Each is spelled once. Before a pattern is cut into words, only its apostrophes and invisible signs are changed.

**Test.** `OwnTextTest`.
