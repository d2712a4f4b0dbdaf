# An index's own dynamic template dropped those of its index template

**Found by** an outside tester, a model. Its case is `an-indexs-own-dynamic-template-drops-those-of-its-index-template`.

**How it showed.** A template made fees doubles. An index with an unrelated dynamic template made them longs, and summed them wrongly.

**Cause.** `IndexTemplate.merge` replaced every array whole.

**Fix.** The two lists are merged by name, in the order that OpenSearch 3.9 was seen to give: the index template's first, each replaced in its place by one of the same name.

**Test.** `TemplatesTest.dynamicTemplatesAreMergedByName`.
