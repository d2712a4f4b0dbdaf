# A filtered alias leaves out a document that gains a field during a search

**Found by** a developer, a model, as the cost of [an earlier fix](an-alias-shows-a-hidden-document-whose-put-adds-a-field-during-a-search.md).

**How it showed.** Under a filter that excluded `secret` in `note*`, a document that had just gained `note7: plain` was missing.

**Cause.** A shard hid every document with a fitting field that the coordinator had not known, since only the API can read a filter.

**Fix.** The shard reads the filter again by its own mapping, through `QueryText.Reader`, and hides such a document only if that does.

**Test.** `HiddenDocumentsTest.aDocumentStaysInViewWhileItGainsSpellingsAndFields`.

**Cost.** Such a filter's text goes to the shards with each search. They parse it only while they know more fields than the coordinator did.
