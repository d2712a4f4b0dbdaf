# A dynamic template for objects was ignored

**Found by** an outside tester, a model. Its case is `a-dynamic-template-for-objects-is-ignored-so-their-text-is-searchable`.

**How it showed.** A template with no `match_mapping_type` disabled objects named `sealed*`, and their text was searchable.

**Cause.** `FieldGuesser` let such a template fit every kind but an object.

**Fix.** It fits objects too. If it names the type of a value, the document is then refused, as in OpenSearch. One exception keeps `{"match": "*", "mapping": {"type": "keyword"}}` working on nested documents: a template for values that also fits whatever is in the object is left for those. A first version also refused objects under a template with no `type`, which a comparison showed that OpenSearch accepts.

**Test.** `PutValidatorTest`.
