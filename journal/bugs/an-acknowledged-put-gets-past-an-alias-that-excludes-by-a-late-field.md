# An acknowledged put gets past an alias that excludes by a late field

**Found by** a tester, a model. Case: `an-acknowledged-put-gets-past-an-alias-that-excludes-by-a-late-field`.

**How it showed.** A coordinator was paused in a bulk while a field was mapped and filled. It woke, and its puts were stored without the field.

**Cause.** `Operation` sent a put again in a later view, with its old count of fields.

**Fix.** It ends such a put as unknown if it has a value that the new mapping would index, or if an object has stopped only storing its fields (`LateFields.concern`).

**Test.** `StalledWriteTest.aPutIsNotSentAgainOnceOneOfItsStoredValuesIsMapped`. The mutant is `put-is-sent-past-a-new-field`.

**Cost.** A put gets 500 if one of its unindexed values is mapped in mid-write. Fields that documents add end no put.
