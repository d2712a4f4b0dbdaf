# A scroll by citations failed for good once a listed document was edited

**Found by** a tester, a model, from a lead.

**How it showed.** A scroll had a `field_value_factor` with no `missing`. A listed document lost the field, and its page got a 400 at every try.

**Cause.** A page scores its listed documents whether or not they still match, and the factor refuses one that it cannot score.

**Fix.** On a listed page such a document gets 0 from the function (`Factor.zeroIfUnscored`). The list has fixed its place anyway. A node of 0.6 skips that component, and refuses as before.

**Test.** `PagesTest.aScrollGivesADocumentThatItsFunctionCanNoLongerScore`.
