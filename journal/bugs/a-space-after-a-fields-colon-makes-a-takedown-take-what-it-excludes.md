# A space after a field's colon makes a takedown take what it excludes

**Found by** the tester of clients, a model. The case has this file's name.

**How it showed.** A takedown by the search box's `smith -held: true` took down exactly the documents that were held.

**Cause.** A name counted only if its value touched the colon, since pasted prose has "kind: the". So `held:` was an excluded word, and `true` a required one.

**Fix.** After a minus or `NOT`, a mapped name and a colon always mean the field. Wherever else a mapped name stands before a colon, a full-width colon or `=` and is read as text, a job, a filter and a saved search get a 400. So they do for `- held:true`, whose dash excluded nothing.

We first gave a search with no hits the same 400. That also refused pasted text in a `should` clause, which the manual allows.

**Tests.** New rows of `DroppedClausesTest.onlyASearchGoesOnWithoutAClause` and of `SearchBoxTest`.

**Cost.** Such text must be in quotes in a job, a filter or a saved search.

**A second tester,** a model, did the same with a misspelled or escaped name, `_id`, a pasted dash, `!=` and `>` (case `a-misspelled-field-with-a-space-makes-a-takedown-take-what-it-excludes`). Within an exclusion, any name before such a sign is now refused, mapped or not.
