# A refused put names an alias that its key may not use

**Found by** a developer, a model, in the code.

**How it showed.** A put whose new field would spoil a filter got a 400 with the alias's name and the filter's value.

**Fix.** For a key that is limited to some indices, the refusal names only the put's own fields. Every write of such a key gets its index from `IndexNames`, which gives it a validator that keeps quiet.

**Test.** `SecurityTest.aLimitedKeyIsNotToldWhoseFilterItsNewFieldWouldSpoil`.

**Cost.** None. The key still learns that some filter reads that field.
