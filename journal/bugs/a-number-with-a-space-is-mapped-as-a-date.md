# A quoted number was mapped as a date, or lost its last digits

**Found by** the fixer of mappings, a model, by a comparison with OpenSearch 3.9.

**How it showed.** A first value of `"90210 "` made the put fail as a bad date. With `numeric_detection`, an id of 19 digits would have become a `double`, which its neighbours match too.

**Cause.** `FieldGuesser` knew fewer spellings of a number than `epoch_millis` reads, and took no more than 18 digits for a `long`.

**Fix.** It allows the same spaces and digits, and takes whatever fits 64 bits.

**Test.** `PutValidatorTest.addsTheFieldsThatADocumentCallsFor`.
