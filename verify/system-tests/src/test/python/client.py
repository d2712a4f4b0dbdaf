"""Drives the node at the given URL with the official client. StockClientsTest runs it."""

import sys

from opensearchpy import DateHistogramFacet, FacetedSearch, OpenSearch, RangeFacet, TermsFacet, helpers

client = OpenSearch(sys.argv[1], http_compress=True, timeout=60)
index = "archive"
patient = {"timeout": "30s"}

assert client.ping()
document_id = "python 7/é+1"
assert client.index(index=index, id=document_id, body={"title": "Quash"})["result"] == "created"
assert client.get(index=index, id=document_id)["_source"] == {"title": "Quash"}
assert client.delete(index=index, id=document_id)["result"] == "deleted"
assert not client.exists(index=index, id=document_id)

actions = ({"_index": index, "_id": f"python-{i}", "kind": "python"} for i in range(200))
assert sum(ok for ok, _ in helpers.parallel_bulk(client, actions, chunk_size=50)) == 200

client.transport.perform_request("POST", f"/{index}/_takedown/python-0", body={"reason": "sealed"})
query = {"term": {"kind": "python"}}
found = client.search(index=index, body={"query": query, "size": 500, **patient})
assert {hit["_id"] for hit in found["hits"]["hits"]} == {f"python-{i}" for i in range(1, 200)}

for options in ({}, {"preserve_order": True}):
    scanned = helpers.scan(client, index=index, query={"query": query}, size=30, **options)
    assert [hit["_id"] for hit in scanned] == sorted(f"python-{i}" for i in range(1, 200))


class Dockets(FacetedSearch):
    using = client
    index = "archive"
    fields = ["title", "body"]
    facets = {
        "sources": TermsFacet(field="source"),
        "months": DateHistogramFacet(field="published", interval="month"),
        "age": RangeFacet(field="published", ranges=[("old", (None, "2020-02-01"))]),
    }

    def search(self):
        return super().search().extra(**patient)


dockets = [("east", "2020-01-05"), ("east", "2020-03-05"), ("west", "2020-03-06")]
helpers.bulk(client, ({"_index": index, "title": "Replevin", "source": s, "published": p} for s, p in dockets))
page = Dockets("replevin", {"sources": "east"}).execute()
assert [hit.meta.highlight.title[0] for hit in page] == ["<em>Replevin</em>"] * 2
assert list(page.facets.sources) == [("east", 2, True), ("west", 1, False)]
assert [(day.month, count) for day, count, _ in page.facets.months] == [(1, 1), (2, 0), (3, 1)]
assert list(page.facets.age) == [("old", 1, False)]

# An index of its own, with no mapping.
own = "python-rulings"
client.indices.create(index=own, body={"settings": {"index": {"number_of_shards": 4}}})
client.index(index=own, id="1", body={"judge": "Learned Hand"}, refresh=True)
by_judge = {"query": {"multi_match": {"query": "hand", "fields": ["title^2", "judge"]}}, **patient}
assert client.search(index=own, body=by_judge)["hits"]["total"]["value"] == 1
by_type = {"aggs": {"types": {"terms": {"field": "_type"}}}, **patient}
assert client.search(index=own, body=by_type)["aggregations"]["types"]["buckets"] == []
assert client.indices.delete(index=own)["acknowledged"]
