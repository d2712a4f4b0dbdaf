// Asks the node at the given URL for a page, as Searchkit does. StockClientsTest runs it.
import assert from "node:assert/strict";
import { Client } from "@opensearch-project/opensearch";
import library from "searchkit";

const host = process.argv[2];
const indexName = "searchkit";
const client = new Client({ node: host });
const properties = {
  title: { type: "text" },
  body: { type: "text" },
  court: { type: "keyword" },
  pages: { type: "long" },
};
await client.indices.create({ index: indexName, body: { mappings: { properties } } });
for (const [court, pages] of [["Eastern District", 3], ["Eastern District", 9], ["Tax Court", 30]]) {
  await client.index({ index: indexName, body: { title: "Detinue", body: "A writ of detinue", court, pages } });
}

const Searchkit = library.default ?? library;
const searchkit = new Searchkit({
  connection: { host },
  search_settings: {
    search_attributes: [{ field: "title", weight: 3 }, "body"],
    result_attributes: ["title", "pages"],
    highlight_attributes: ["title"],
    snippet_attributes: ["body"],
    facet_attributes: ["court", { attribute: "pages", field: "pages", type: "numeric" }],
  },
});
const tags = { highlightPreTag: "[", highlightPostTag: "]" };
// Searchkit names no timeout, and a test must not depend on the machine's speed.
const setTimeoutTo = (value) =>
  client.cluster.putSettings({ body: { persistent: { "search.default_search_timeout": value } } });
await setTimeoutTo("30s");
const { results: [page, courts] } = await searchkit.handleInstantSearchRequests([
  { indexName, params: { query: "detinoe", facets: ["*"], numericFilters: ["pages<10"], ...tags } },
  { indexName, type: "facet", params: { facetName: "court", facetQuery: "dis", ...tags } },
]);
await setTimeoutTo(null);
await client.indices.delete({ index: indexName });

assert.equal(page.nbHits, 2);
assert.equal(page.hits[0]._highlightResult.title.value, "[Detinue]");
assert.deepEqual(page.facets.court, { "Eastern District": 2 });
assert.deepEqual(page.facets_stats.pages, { min: 3, avg: 6, max: 9, sum: 12 });
assert.deepEqual(courts.facetHits.map((hit) => [hit.value, hit.count]), [["Eastern District", 2]]);
