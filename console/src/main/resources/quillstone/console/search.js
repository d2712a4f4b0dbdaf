// The search box, its hits and its facets.

import { fetchJson } from "./api.js";
import { byId, element, warn } from "./dom.js";
import { offerTakedown } from "./takedown.js";

// Private-use characters mark the matches, so that no snippet is ever parsed as HTML.
const OPEN = "\uE000";
const CLOSE = "\uE001";
const REPEAT_MS = 200;

/** The chosen bucket of each field. */
const chosen = new Map();
let collection;
let words = "";
let latest = 0;

export function startSearch(described) {
  collection = described;
  byId("search-form").onsubmit = (event) => {
    event.preventDefault();
    words = byId("query").value.trim();
    chosen.clear();
    search();
  };
  // The outcomes of these are counted by the server, and shown above the plots.
  setInterval(() => byId("repeat").checked && send().catch(() => {}), REPEAT_MS);
  search();
}

function send() {
  const { name, texts, keywords, dates } = collection;
  return fetchJson(`/${name}/_search`, {
    query: {
      bool: {
        must: words ? { query_string: { query: words, default_operator: "AND", words_in_any_field: true } } : { match_all: {} },
        filter: [...chosen].map(([field, key]) => filter(field, key)),
      },
    },
    _source: ["title", ...keywords, ...dates],
    track_total_hits: true,
    highlight: { pre_tags: [OPEN], post_tags: [CLOSE], number_of_fragments: 2, fragment_size: 160,
      fields: Object.fromEntries(texts.map((field) => [field, field === "title" ? { number_of_fragments: 0 } : {}])) },
    aggs: Object.fromEntries([
      ...keywords.map((field) => [field, { terms: { field } }]),
      ...dates.map((field) => [field, { date_histogram: { field, calendar_interval: "year", min_doc_count: 1 } }]),
    ]),
  });
}

const yearOf = (millis) => new Date(millis).getUTCFullYear();

function filter(field, key) {
  return collection.dates.includes(field)
    ? { range: { [field]: { gte: key, lt: new Date(key).setUTCFullYear(yearOf(key) + 1), format: "epoch_millis" } } }
    : { term: { [field]: key } };
}

async function search() {
  const number = ++latest;
  const answer = await send().catch((failure) => ({ failure }));
  if (number === latest) {
    show(answer);
  }
}

function show({ failure, hits, aggregations, coverage, took, _shards: shards }) {
  byId("hits").replaceChildren(...(hits?.hits ?? []).map(hitItem));
  byId("facets").replaceChildren(...Object.entries(aggregations ?? {}).flatMap(facet));
  byId("summary").textContent = failure ? "" :
    `${hits.total.value.toLocaleString()} found in ${shards.successful} of ${shards.total} shards, in ${took} ms`;
  warn("search-warning", failure?.message ?? (coverage.partial
    ? `This answer is partial: ${shards.failed} of ${shards.total} shards did not answer in time (${coverage.missing}). Documents may be missing from the hits and the counts.`
    : ""));
}

function marked(snippet) {
  return snippet.split(new RegExp(`[${OPEN}${CLOSE}]`)).map((part, i) => (i % 2 ? element("mark", {}, part) : part));
}

function hitItem({ _id: id, _source: source, highlight = {} }) {
  const { title: [markedTitle] = [], ...others } = highlight;
  const title = String(source.title ?? id);
  const facts = [id, ...[...collection.keywords, ...collection.dates].map((field) => source[field])];
  const onclick = () => offerTakedown(collection.name, id, title, search);
  return element("li", {},
    element("button", { className: "small", onclick }, "Take down"),
    element("h3", {}, ...marked(markedTitle ?? title)),
    element("p", { className: "quiet" }, facts.filter((fact) => fact != null).join(" · ")),
    element("p", {}, ...marked(Object.values(others).flat().join(" … "))));
}

function facet([field, { buckets }]) {
  const button = ({ key, doc_count: count }) => {
    const pressed = chosen.get(field) === key;
    const onclick = () => {
      pressed ? chosen.delete(field) : chosen.set(field, key);
      search();
    };
    return element("button", { ariaPressed: String(pressed), onclick },
      element("span", {}, String(collection.dates.includes(field) ? yearOf(key) : key)),
      element("span", {}, count.toLocaleString()));
  };
  return buckets.length ? [element("h2", {}, field), ...buckets.map(button)] : [];
}
