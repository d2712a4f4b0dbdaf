# Mappings that grow

## The problem

No client's first tutorial names all its fields, and an archive gains fields for years. But a replica analyzes a document again whenever it
replays its log, catches up or salvages a file. With the mapping of the day, two replicas would index one version differently, and a value such as
`"pages": "many"`, stored before `pages` became a number, would stop the shard's searches.

## The design

- **A version records how many fields had been added** when it was validated, and is always indexed by `Mapping.asOf` that count. Counting all fields was the
  first plan. It costs bytes in every version, and misses a field with `index: false`, which has no number and can still feed others through `copy_to`.
- **A change moves the shards to a new view**, as an alias does. So a replica knows the fields before a coordinator's write or search reaches it. A put that comes
  from a peer first fails with `FieldsUnknownException` and is tried again. It must not be kept without its terms, as other failures are.
- **Dynamic mapping is the same change, followed by the retry that aliases have.** `DynamicDocuments` commits the fields, and answers that the index has changed.
  The caller checks the put again, so of two that race with different types the loser gets an ordinary 400. The other writes of a bulk do not wait, since takedowns may be among them.
- **The command holds the whole mapping, and the revision that it rests on.** A command of additions would need the merging rules in the controllers, where they
  could never change again. `MappingEdits` gives all the edits that wait on a coordinator one command.

## What was not obvious

| guess | what is so |
| --- | --- |
| Only indexing reads old sources. | Snippets and `fields` parse them with the latest mapping, and must pass over what does not fit (`SourceParser.parseStored`). |
| A node's catalog is at least as new as its folder. | The state that it joins with may be older. The store takes the later of that and its manifest's. |
| A backup can note the mapping at its start. | Documents that it meets later may have more fields. It notes it at its end, with their order. |
| A coordinator's refusal needs no fresh catalog. | A 400 for an unknown field, just after another coordinator added it, would be wrong. Such a refusal now reads the controllers first. |

In a dynamic index, a search on an unknown field matches nothing, where others give a 400. There the empty answer is true, since the first document with the field would have added it.

## Details of the behaviour

- If the first document has both kinds of number in a new field, it is a `double`. A null, or an empty array or object, adds no field yet. The sub-field `keyword` takes values of up to 256 characters.
- A dynamic template with no `match_mapping_type` applies to objects too, even by a dotted key. If it names another `type`, such an object gets a 400, unless it is empty or the template fits all within it.
- A dynamic index refuses `allow_unmapped_fields: false`, and a `mapping.*.limit` that is lower than Quillstone's own.
- A write that would give an unfit type to a field that an alias's filter names gets a 400. So does a change of `index.query.default_field` that would alter such a filter.
- A job that excludes by a new field leaves alone the matches that may hold it unindexed, and ends with a 400. A dynamic index of release 0.5 or earlier is checked once for such documents, during which an alias may get 503.
- `copy_to` shows the values in the target's snippets, is not for sub-fields, and does not copy a copy. The values of a field with `"index": false` are still checked, copied and highlighted, and its sub-fields indexed. A field that is declared by a dotted name beside a disabled object is indexed.
- `"norms": false` on a text gets a 400, as does a text's `"similarity": "BM25"` in an index that sets `k1` or `b`. `doc_values`, `translog.*` and `routing.allocation.*` are ignored.
