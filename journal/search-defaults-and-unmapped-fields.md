# Search defaults, and fields that the mapping lacks

Two answers looked whole and were not. A partial `_count` gave 1,569 for 2,417 with status 200, and no client reads a count's flags.
And `must_not sealed:true` returned the sealed document, because an unmapped field matches nothing. Both are now refused.

## Where the operator's defaults live

A flag on each node was less work, but a change would need a restart of every coordinator, and one forgotten node would answer differently from the rest.
So the controllers keep them, as a map that travels in every delta, behind OpenSearch's `/_cluster/settings` and its two names.
A cluster default of "partial allowed" does not reach `_count`: that is already the default, so setting it must not loosen anything.

We had overlooked our own client. It gave a hedge `timeout=` what was left of 250 ms, so under a default of 2 s the hedge would come back first, and partial.
It now sends how long it has waited, and the coordinator subtracts. That is a header because OpenSearch, which the same client drives, refuses an unknown parameter.

## What may say to ignore a field

| candidate | outcome |
| --- | --- |
| `"dynamic": false` in the mapping | No. `GET _mapping` prints it for every collection, so copying a mapping would switch the check off unseen. |
| `lenient` in a query | No. It is on by default whenever all fields are searched, as in the console. |
| `"enabled": false` on a property, `index.query.parse.allow_unmapped_fields`, a sort's `unmapped_type` | Yes. Each is OpenSearch's own way to say it. |
| `ignore_unmapped` in the request | Yes. A mapping cannot change, so an existing cluster needs this one. |

## Words in any field

`quillstone search` sent `night -ferry` with OR, which means "night, or anything without ferry". The console used AND, but `query_string` then wants all of a run of words in one field.
AND for each word is not enough either: `§` or `&` is no term in a text field but is one in a keyword field, so `42 U.S.C. § 1983` would find nothing.
Changing that for everyone would part from OpenSearch, so it is one option, `words_in_any_field`, which both tools set.
