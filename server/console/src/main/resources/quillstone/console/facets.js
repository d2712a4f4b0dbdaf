// The panel of facets. It follows the hits in the order of reading, and on a narrow page it is folded away.

import { collection } from "./collection.js";
import { byId } from "./dom.js";
import { Facet } from "./facet.js";

export let facets = [];

export function makeFacets(recount) {
  facets = collection.facets.map((field) => new Facet(field, recount));
  byId("facets").replaceChildren(...facets.map(({ box }) => box));
  byId("filters").hidden = byId("to-filters").hidden = facets.length === 0;
}

export function awaitFacets() {
  byId("facets").ariaBusy = "true";
  facets.forEach((facet) => facet.showChosenYears());
}

export function drawFacets(counted) {
  byId("facets").ariaBusy = "false";
  counted.forEach((counts) => counts.facet.draw(counts));
}

function unfold(open) {
  byId("filters").classList.toggle("open", open);
  byId(open ? "filters" : "summary").focus();
}

byId("to-filters").onclick = () => unfold(true);
byId("to-hits").onclick = () => unfold(false);
