# An import could leave out a field that came after it began

**Found by** a developer, a model, who read the code.

**How it showed.** It was not run on a cluster. The copy would have missed searches on that field.

**Cause.** `SegmentBuilder` made its buffer with the mapping that the node knew at the start, and a buffer ignores later fields. The sender may have known more.

**Fix.** The builder begins a new buffer once the mapping has grown.

**Test.** `GrowingMappingTest.anImportIndexesAFieldThatCameAfterItBegan`.
