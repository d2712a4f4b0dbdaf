# Routing is stored and checked

## The problem

`routing` was accepted and ignored. A program that kept equal ids apart by it had one tenant's put replace another's, and a `GET` show it.

| option | against it |
| --- | --- |
| Refuse it, unless a setting says that ids are unique | It stops every program that sends a routing, though most have unique ids. |
| Make it part of the key | A takedown names an id, and could no longer find every document that has it. |
| Keep it in the source | The version round reads no source, so each routed put would need a `GET` first. |
| **Keep it in the version** | Chosen. Heads, logs, rows and copies carry it unasked, and a version without one has no byte more. |

## The rules

A write with another routing gets 409, and a read 404. A delete gets 409 where OpenSearch gives 404, since the id is still taken.
A request with no routing means the id alone, so that operators, jobs and takedowns need not know it. Only a put must name it, because a put would replace it.

Since 0.7 [a new document with none answers to none, and the order of versions keeps routings apart](routed-order.md). The rest is as it was decided for 0.6.

A document with none answers to any routing, and takes the first that a write gives it. Earlier releases stored none, and their programs go on sending one.
We weighed marking new documents as having none on purpose. A backup or a reindex would have had to carry the mark for every document, so it was not built: a routed put can replace a document that was put with none.

Racing puts are ordered by [the claims on the occupant](exact-existence.md). A reindex or a swap replaces what its source supplied or has seen, whatever the routing, since the source may have deleted the id and given it to another. Any other document of another routing stops both.
At first a swap checked nothing, and replaced what another tenant had put into the copy. A second reindex checked too much, and could never follow an id to its new routing.
A deletion record keeps the routing that its request named, for the swap alone, which at first carried a delete over to such a document. To refuse every carried delete would have stopped programs with unique ids.
A bundle with a routing has a format of its own, so that an earlier release refuses it. Until every node is upgraded, routings are ignored as before.
