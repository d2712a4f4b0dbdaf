"""Drives the node at the given URL with the official client. StockClientsTest runs it."""

import sys

from opensearchpy import OpenSearch, helpers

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
