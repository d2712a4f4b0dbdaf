// Drives the node at the given URL with the official client. StockClientsTest runs it.
import assert from "node:assert/strict";
import { Client } from "@opensearch-project/opensearch";

const client = new Client({ node: process.argv[2], compression: "gzip" });
const index = "archive";
const timeout = "30s";

assert.equal((await client.ping()).body, true);
assert.equal((await client.cluster.health({ wait_for_status: "green" })).body.status, "green");

const id = "npm 7/é+1";
const created = await client.index({ index, id, timeout, refresh: true, body: { title: "Quash" } });
assert.equal(created.statusCode, 201);
assert.deepEqual((await client.get({ index, id })).body._source, { title: "Quash" });
assert.equal((await client.delete({ index, id, timeout })).body.result, "deleted");
await assert.rejects(client.get({ index, id }), (error) => error.statusCode === 404);

// Every fifth document has no date, so that paging must get past the missing values.
const documents = Array.from({ length: 50 }, (_, i) => ({
  title: `Docket ${i}`,
  body: "The hearing is adjourned.",
  kind: "npm",
  published: i % 5 === 0 ? null : `${2000 + i}-06-01`,
}));
const loaded = await client.helpers.bulk({
  datasource: [...documents, { title: "Undated", published: "someday" }],
  onDocument: (document) => ({ index: { _index: index, _id: document.title } }),
  refreshOnCompletion: index,
  timeout,
});
assert.deepEqual([loaded.successful, loaded.failed], [50, 1]);

const query = { bool: { must: { match: { body: "adjourned" } }, filter: { term: { kind: "npm" } } } };
const visited = [];
for (let search_after; ; ) {
  const sort = [{ published: "desc" }, "_id"];
  const { body } = await client.search({ index, timeout, body: { query, size: 7, sort, search_after } });
  assert.equal(body.coverage.partial, false);
  if (body.hits.hits.length === 0) break;
  visited.push(...body.hits.hits.map((hit) => hit._id));
  search_after = body.hits.hits.at(-1).sort;
}
assert.equal(visited[0], "Docket 49");
assert.deepEqual(visited.toSorted(), documents.map((document) => document.title).toSorted());

const scrolled = [];
for await (const { title } of client.helpers.scrollDocuments({ index, body: { query, size: 7 } })) {
  scrolled.push(title);
}
assert.deepEqual(scrolled.toSorted(), visited.toSorted());

await client.http.post({ path: `/${index}/_takedown/Docket%2049`, body: { reason: "sealed" } });
assert.equal((await client.count({ index, timeout, body: { query } })).body.count, 49);
const many = await client.msearch({ body: [{ index }, { query, size: 3, timeout }] });
assert.equal(many.body.responses[0].hits.hits.length, 3);
await assert.rejects(
  client.search({ index, body: { query: { has_child: { title: "docket" } } } }),
  /unsupported query \[has_child]/,
);

// An index of its own, with no mapping.
const own = { index: "npm-rulings" };
await client.indices.create({ ...own, body: { settings: { index: { number_of_shards: 4 } } } });
await client.index({ ...own, id: "1", timeout, body: { judge: "Learned Hand", year: "1947" } });
assert.equal((await client.search({ ...own, timeout, q: "judge:hand" })).body.hits.total.value, 1);
assert.equal((await client.deleteByQuery({ ...own, q: "year:1947", body: {} })).body.deleted, 1);
assert.equal((await client.indices.delete(own)).body.acknowledged, true);
await client.close();
