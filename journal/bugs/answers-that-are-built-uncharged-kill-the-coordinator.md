# Answers that are built uncharged kill the coordinator

A tester, a model, found three cases: `one-msearch-of-histograms-kills-the-coordinator`, `one-field-caps-request-kills-the-coordinator` and `inner-hits-of-large-documents-kill-the-coordinator`.

**How it showed.** Small requests that need only `read` ended a node of 512 MB with `OutOfMemoryError`.

**Cause.** An answer took room in the `AnswerBudget` only once its handler had finished. Nothing counted what the handler built until then: empty buckets, an entry for each field and index, or findings that waited for others.

**Fix.** A request carries its share of that budget as an `AnswerRoom`. A search charges it through `SearchRoom` for buckets, the findings of inner hits, and its result. `_mget`, `_cat/shards` and `_field_caps` charge as they gather, and `_analyze` states its size. `_field_caps` keeps a bit for each field and index, and streams its answer.

**Cost.** Each search takes one more atomic update and a few small objects, which was not timed.

**Left out.** A plain search's one finding is not charged, since buckets that are not shown must count towards no limit of an `_msearch`. Nor are the union of several indices' mappings, the documents that a read through a filtered alias holds during its search, or the trees of `_stats` and `_nodes`. None of those was tried at its limit. Charges for several indices' findings and for `fields` [were undone](a-plain-search-of-a-dozen-indices-now-gets-400-or-429.md).

**Test.** `LargeAnswersTest`.

`SearchRoom` at first copied each `Index` without its mark of secrecy, so a limited key got the whole index's scores again. `SecurityTest.aLimitedKeysAnswersAreTheSameWhateverIsHidden` caught that.
