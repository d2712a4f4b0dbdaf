// One whole document, with the words of the search marked. It is read anew at every visit.

import { TO_HITS, address, linkTo } from "./address.js";
import { PATIENT, clusterFailure, fetchFrom } from "./api.js";
import { collection } from "./collection.js";
import { byId, definitions, element, say, warn } from "./dom.js";
import { explain } from "./failures.js";
import { valuesOf } from "./fields.js";
import { Loader } from "./loader.js";
import { WHOLE, highlighting, marked, snippetsOf, unmarked, withMarks } from "./marks.js";
import { findMatches } from "./matches.js";
import { wordsQuery } from "./query.js";
import { isTakenDown, takedownButton } from "./takedown.js";

const LONGEST_FACT = 200;
const MOST_INDICES = 200;

/** Prose is set below the table of the other values. */
const isProse = (value) => value.includes("\n") || unmarked(value).length > LONGEST_FACT;

const loader = new Loader(fetchDocument, draw, (failure) => {
  say("document", "");
  warn("document-warning", explain("The document cannot be shown", failure));
});

export const documentView = {
  box: byId("document-view"),
  // Not its title, which the browser's history would keep past a takedown.
  title: () => address.doc,
  show() {
    clear();
    byId("back").href = linkTo(TO_HITS);
    say("document", "Loading…");
    this.focus();
    loader.load();
  },
  leave() {
    loader.abandon();
    clear();
  },
  tick: () => loader.retry(),
  afterTakedown() {
    this.show();
  },
  focus() {
    byId("back").focus();
    scrollTo(0, 0);
  },
};

/** By a search, since only that marks matches. Words that cannot be searched cost just the marks. */
async function fetchDocument() {
  const [{ name }, { doc, in: index }] = [collection, address];
  const ask = (should, highlight) => fetchFrom(name, "_search",
    { query: { bool: { filter: { ids: { values: [doc] } }, should } }, highlight, version: true, seq_no_primary_term: true, size: MOST_INDICES, timeout: PATIENT });
  const { hits, coverage } = await ask(wordsQuery(), highlighting(WHOLE))
    .catch((failure) => (failure.status === 400 ? ask() : Promise.reject(failure)));
  const only = hits.hits.length === 1 ? hits.hits[0] : undefined;
  const hit = index ? hits.hits.find(({ _index }) => _index === index) : only;
  if (!hit && coverage.partial) {
    throw clusterFailure(503, { reason: "its shard may be among those that did not answer" });
  }
  // A link may be older than a reindex and a swap.
  const left = !hit && index && !Object.hasOwn(await fetchFrom(name, "_mapping"), index);
  return { hit: left ? only : hit, left, others: hits.hits };
}

function clear() {
  say("document-title", address.doc);
  say("document-index", "");
  warn("document-warning", "");
  byId("document").replaceChildren();
  findMatches();
}

function draw({ hit, left, others }) {
  clear();
  say("document-index", `In ${hit?._index ?? (address.in || collection.name)}`);
  if (!hit && (left || (!address.in && others.length))) {
    warn("document-warning", left
      ? `${address.in} is no longer part of ${collection.name}, where ${others.length || "no"} other documents have this id.`
      : `${others.length} documents of ${collection.name} have this id, and the address does not say which it means.`);
    byId("document").append(...others.map(({ _index }) => element("p", {}, element("a", { href: linkTo({ in: _index }) }, `The one in ${_index}`))));
    return;
  }
  if (!hit || isTakenDown(hit)) {
    warn("document-warning", "No document has this id. It was taken down or deleted, or the address is mistyped.");
    if (collection.takesDown) {
      byId("document").append(element("a", { href: linkTo({ doc: "", receipt: address.doc }) }, "Look for its receipt"));
    }
    return;
  }
  if (left) {
    warn("document-warning", `${address.in} is no longer part of ${collection.name}. This document of ${hit._index} has the same id, but may be another.`);
  }
  const snippets = snippetsOf(hit);
  const fields = new Map([...valuesOf(hit._source)].map(([path, values]) => [path, withMarks(values, snippets.get(path))]));
  const title = fields.get(collection.titleIn(hit._index))?.join(", ") ?? hit._id;
  fields.delete(collection.titleIn(hit._index));
  if (fields.get("id")?.join() === hit._id) {
    fields.delete("id");
  }
  const { prose = [], facts = [] } = Object.groupBy(fields, ([, values]) => (values.some(isProse) ? "prose" : "facts"));
  byId("document-title").replaceChildren(element("span", {}, marked(title)));
  byId("document").append(element("div", {},
    element("dl", {}, definitions([["Id", hit._id], ...facts.map(([path, values]) => [path, marked(values.join("\n"))])])),
    takedownButton(hit, unmarked(title)),
    prose.flatMap(([path, values]) => [
      element("h3", { className: prose.length > 1 ? "" : "unseen" }, path),
      ...values.map((value) => element("p", { className: "prose", dir: "auto" }, marked(value)))])));
  findMatches();
}
