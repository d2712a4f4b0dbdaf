// The list of hits.

import { linkTo } from "./address.js";
import { collection, placeOf } from "./collection.js";
import { byId, byKey, element, redraw } from "./dom.js";
import { valuesOf } from "./fields.js";
import { hasMarks, highlighting, marked, snippetsOf, unmarked, withMarks } from "./marks.js";
import { PAGE_SIZE, hitsBefore } from "./pager.js";
import { chosenOrder, filteredQuery } from "./query.js";
import { isTakenDown, takedownButton } from "./takedown.js";

const MOST_FACTS = 32;
const MOST_SNIPPETS = 6;

let lastPlace = 0;
byId("hits").addEventListener("focusin", ({ target }) => {
  lastPlace = [...byId("hits").children].indexOf(target.closest("li"));
});

const facts = () => collection.facets.filter(({ path, source }) => source === path && !collection.titles.includes(path)).slice(0, MOST_FACTS);
const keyOf = (place) => `open ${place.in} ${place.doc}`;

export const hitsRequest = () => ({
  query: filteredQuery(),
  sort: chosenOrder().sort,
  from: hitsBefore(),
  size: PAGE_SIZE,
  _source: [...collection.titles, ...facts().map(({ path }) => path)],
  version: true,
  seq_no_primary_term: true,
  track_total_hits: true,
  highlight: highlighting({ number_of_fragments: 2, fragment_size: 160, no_match_size: 160 }),
});

/** An answer that was on its way may have a document that has been taken down since. */
export function drawHits(hits) {
  redraw(byId("hits"), hits.filter((hit) => !isTakenDown(hit)).map(item), byId("summary"));
}

/** The link to the document of that address, if it is listed. */
export const linkOfHit = (place) => byKey(byId("hits"), keyOf(place));

/** The link of the hit that last had the focus, or of the one that has taken its place. */
export const nearestHit = () => [...byId("hits").querySelectorAll("a")].slice(0, lastPlace + 1).at(-1);

function item(hit) {
  const [values, snippets] = [valuesOf(hit._source), snippetsOf(hit)];
  const titlePath = collection.titleIn(hit._index);
  const title = withMarks(values.get(titlePath) ?? [hit._id], snippets.get(titlePath)).join(", ");
  snippets.delete(titlePath);
  const all = [...snippets.values()].flat();
  const shown = (all.some(hasMarks) ? all.filter(hasMarks) : all).slice(0, MOST_SNIPPETS);
  const known = facts().flatMap(({ path, type }) =>
    (values.get(path) ?? []).map((value) => (type === "boolean" ? `${path}: ${value}` : value)));
  const place = { doc: hit._id, ...placeOf(hit._index) };
  return element("li", {},
    element("h3", { dir: "auto" }, element("a", { key: keyOf(place), href: linkTo(place) }, marked(title))),
    element("p", { className: "quiet" }, [hit._index, hit._id, ...known.slice(0, MOST_FACTS)].join(" · ")),
    element("p", { className: "snippets", dir: "auto" }, marked(shown.join(" … "))),
    takedownButton(hit, unmarked(title)));
}
