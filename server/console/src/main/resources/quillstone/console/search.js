// The search box and its hits.

import { fetchJson } from "./api.js";
import { byId, element, warn } from "./dom.js";
import { clearFilters, countFacets, filters, isFacet, showFacets } from "./facets.js";
import { isTakenDown, offerTakedown, startTakedowns } from "./takedown.js";

// This stands before and after each match. No document has it, and no snippet is parsed as HTML.
const MARK = `\uE000${crypto.getRandomValues(new Uint32Array(2)).join("")}\uE000`;
const REPEAT_MS = 200;
const MOST_FACTS = 32;

let collection;
let query;
let sent = 0;
let shown = { number: 0, hits: [] };
let facetsShown = 0;
let drawn = "";

export function startSearch(described) {
  collection = described;
  startTakedowns(collection.name, () => {
    drawHits();
    refresh(true);
  });
  byId("search-form").onsubmit = (event) => {
    event.preventDefault();
    clearFilters();
    search();
  };
  // A repeat that overtook a new search would bring its hits without its facets.
  setInterval(() => byId("repeat").checked && !byId("answer").inert && refresh(false), REPEAT_MS);
  search();
}

/** Until the answer comes, the last one is dimmed and cannot be clicked. */
function search() {
  const words = byId("query").value.trim();
  query = { bool: { must: words ? { search_box: { query: words } } : { match_all: {} }, filter: filters() } };
  byId("answer").inert = true;
  byId("summary").textContent = "Searching…";
  warn("search-warning", "");
  refresh(true);
}

async function refresh(withFacets) {
  const [number, asked] = [++sent, query];
  const send = (body) => fetchJson(`/${collection.name}/_search`, { query: asked, ...body });
  const [answer, facets] = await Promise.all([
    send(hitsRequest()).catch((failure) => ({ failure })),
    withFacets && countFacets(collection.fields.filter(isFacet), send)]);
  if (asked !== query) {
    return;
  }
  if (facets && number > facetsShown) {
    facetsShown = number;
    // If the search itself failed, its warning says why, and only the filters are shown.
    showFacets(answer.failure ? facets.map(({ field }) => ({ field })) : facets, search);
  }
  if (number > shown.number) {
    const total = answer.hits?.total.value;
    const changed = !withFacets && !answer.failure && total !== shown.total;
    shown = { number, total, hits: answer.hits?.hits ?? [] };
    show(answer);
    if (changed) {
      refresh(true);
    }
  }
}

const texts = () => collection.fields.filter(({ type }) => type === "text");
const facts = () => collection.fields.filter((field) => isFacet(field) && field.source === field.path).map(({ path }) => path);

function hitsRequest() {
  const wholeTitle = ({ path, source }) => [path, source === "title" ? { number_of_fragments: 0 } : {}];
  return {
    _source: ["title", ...facts().slice(0, MOST_FACTS)],
    track_total_hits: true,
    highlight: { pre_tags: [MARK], post_tags: [MARK], number_of_fragments: 2, fragment_size: 160,
      fields: Object.fromEntries(texts().map(wholeTitle)) },
  };
}

function show({ failure, hits, coverage, took, _shards: shards }) {
  drawHits();
  byId("answer").inert = false;
  byId("summary").textContent = failure ? "" :
    `${hits.total.value.toLocaleString()} found in ${shards.successful} of ${shards.total} shards, in ${took} ms`;
  warn("search-warning", failure ? `The search failed: ${failure.message}` : (coverage.partial
    ? `This answer is partial: ${shards.failed} of ${shards.total} shards did not answer in time (${coverage.missing}). Documents may be missing from the hits and the counts.`
    : ""));
}

/** An answer that was on its way may have a document that has been taken down since. */
function drawHits() {
  const hits = shown.hits.filter(({ _id: id }) => !isTakenDown(id));
  // Drawing again would take a button from under the pointer, so only a change is drawn.
  const state = JSON.stringify(hits.map(({ _id, _source, highlight }) => [_id, _source, highlight]));
  if (state !== drawn) {
    drawn = state;
    byId("hits").replaceChildren(...hits.map(hitItem));
  }
}

function marked(snippet) {
  return snippet.split(MARK).map((part, i) => (i % 2 ? element("mark", {}, part) : part));
}

/** The values at a path, whether the source spells it with objects or with dotted keys. */
function valuesAt(node, path) {
  return [node].flat(Infinity).flatMap((each) => typeof each !== "object" || each === null
    ? (path === "" && each !== null ? [each] : [])
    : Object.entries(each).flatMap(([key, value]) =>
      `${path}.`.startsWith(`${key}.`) ? valuesAt(value, path.slice(key.length + 1)) : []));
}

function hitItem({ _id: id, _source: source, highlight = {} }) {
  // A field and its sub-fields have one text, which is shown once.
  const snippets = new Map(texts().toReversed().filter(({ path }) => Object.hasOwn(highlight, path))
    .map((field) => [field.source, highlight[field.path]]));
  const title = valuesAt(source, "title").join(", ") || id;
  const markedTitle = snippets.get("title")?.join(", ") ?? title;
  snippets.delete("title");
  return element("li", {},
    element("button", { className: "small", onclick: () => offerTakedown(id, title) }, "Take down"),
    element("h3", {}, ...marked(markedTitle)),
    element("p", { className: "quiet" }, [id, ...facts().flatMap((path) => valuesAt(source, path))].join(" · ")),
    element("p", {}, ...marked([...snippets.values()].toReversed().flat().join(" … "))));
}
