# One resolver for lists of names

Lists of indices were resolved in two places and lists of aliases in three, each by its own rules. Six bugs came of it, of which four deleted something that the request had meant to spare.

`NameList` now parses every list, and `IndexResolver` finds the indices of all routes. A route states only its purpose, which decides whether patterns take in closed indices by default, and whether an alias may stand for its indices.

## The comparison

`IndexListsTest` sends 600 random lists, with every option, to five reading routes on four random catalogs. It keeps OpenSearch 3.9's answers. The first run differed in 10, all from one wrong guess: that `GET /{pattern}/_settings` takes in closed indices by default. The test compares only that a request is refused, and not whether by a 400 or a 404. Routes that change something were not sent to OpenSearch.

## Where it does not follow OpenSearch

The comparison leaves these forms out. What OpenSearch does with them is from memory of its source, and was not run.

| list | OpenSearch | here | why |
| --- | --- | --- | --- |
| `filings-*,-hold-smith`, an alias spelled out | Excludes nothing | Excludes its indices | To copy this would delete documents that are on hold. |
| `DELETE /filings-*,-hold-*` | Ignores aliases | The same | The same |
| `state-*,-state-c*`, all filtered aliases of one index | Drops the index | Keeps the other states | It is what 5c2822c0 did, and what the list says. |
| A search of `news-*,-absent` | 404 | 200 | 5c2822c0 answered it, and no answer is wrong for it. A change does get the 404, since the name may be mistyped. |

## Unknown fields

A search of several indices was checked against one mapping, the union, which took its rule from the most lenient index. It is now checked once for each distinct rule, over the union's fields. To check each index by itself alone would have refused a field that only some indices have, which the manual allows.

## A test that changed

`SearchApiTest` expected a 400 for `expand_wildcards=none`, which is now honoured. It expects that 400 for an unknown value instead, and `NamedIndicesTest` checks what `none` does.

## Details of the behaviour

- By default a pattern skips closed indices when it reads or changes documents, or gets mappings or settings. It takes them in when it changes or deletes indices, and in `_alias`, `_cat`, `_stats` and health.
- If an excluded alias has a filter, only the index's other filtered aliases stay, without its documents. `ignore_unavailable` allows a change to exclude a name that does not exist.
- In a search of several indices, a field must be mapped in at least one, unless all are dynamic, and none may have it with `"index": false`. Each shows `fields` and snippets by its own mapping. A date in an aggregation or in `search_after` gets a 400 if two of them read it differently, unless the aggregation has a `format`.
- A bulk creates indices for 15 s, and then gives 503 for further ones. An index's own `dynamic_templates` follow its template's, or replace those of the same name.
- A coordinator that cannot reach the controllers lists what it last heard.
