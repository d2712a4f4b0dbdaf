# An alias shows a hidden document whose put adds a field during a search

**Found by** a tester, a model. Its case is `an-alias-shows-a-hidden-document-whose-put-adds-a-field-during-a-search`.

**How it showed.** Under `must_not exists holds`, searches showed documents that had just brought a field such as `holds.matter7`.

**Cause.** The coordinator spelled the object out by its own mapping, and the shards ranked later documents.

**Fix.** The filter also excludes `Query.LaterFields`, which each shard spells out by its own mapping. See [the design](../strict-reading.md).

**Test.** `HiddenDocumentsTest`

**Cost.** The gap stays until every node is upgraded.
