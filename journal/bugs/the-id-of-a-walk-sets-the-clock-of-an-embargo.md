# The id of a walk sets the clock of an embargo

**Found by** the tester of collections, a model. An alias had the filter `release <= now`. A point in time whose id was changed to name a later day showed tomorrow's documents. With `until > now`, an unchanged id went on showing documents that had expired.

**Cause.** A scroll or a point in time keeps its `now` in its id, which the client holds. `SearchParser` read the alias's filter with the parser of the client's query.

**Fix.** The filter goes by the coordinator's clock. So a document may enter or leave a walk as time passes, as it may by a write. Signing the ids would not have stopped the kept one.

**Test.** `SearchParserTest`.
