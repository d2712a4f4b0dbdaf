// The page of hits: its search box and controls, and where the focus goes.

import { TO_HITS, address, go } from "./address.js";
import { collection } from "./collection.js";
import { byId, element, say } from "./dom.js";
import { makeFacets } from "./facets.js";
import { drawFilters } from "./filters.js";
import { linkOfHit, nearestHit } from "./hits.js";
import { chosenOrder, orders } from "./query.js";
import { abandonSearch, completeSearch, dropTakenDown, forgetHits, recount, repeatSearch, searchAgain, searchAnew } from "./search.js";

const REPEAT_MS = 200;

let preparedFor;
let searched = {};

export const searchView = {
  box: byId("search-view"),
  title: () => address.q,
  show,
  leave,
  tick: completeSearch,
  afterTakedown: refresh,
  focus: () => (nearestHit() ?? byId("summary")).focus(),
};

function show(before) {
  if (preparedFor !== collection) {
    prepare();
  }
  // Words that are typed and not yet sent stay in the box, and are not searched.
  if (searched.words !== address.q) {
    byId("query").value = address.q;
  }
  byId("sort").value = chosenOrder().value;
  byId("connectors").checked = address.connectors;
  drawFilters();
  const returned = Object.keys(TO_HITS).some((name) => before?.[name]);
  const answered = searchAnew();
  searched = { words: address.q };
  if (returned) {
    byId("summary").focus();
    answered.then(() => document.activeElement === byId("summary") && linkOfHit(before)?.focus());
  } else if (byId("pager").contains(document.activeElement)) {
    byId("summary").focus();
    scrollTo(0, 0);
  } else if (!before && document.activeElement !== byId("index")) {
    // A phone's keyboard would cover the hits of a shared search.
    byId(address.q ? "summary" : "query").focus();
  }
}

/** Any of the hits may be taken down before the reader returns. */
function leave() {
  abandonSearch();
  forgetHits();
}

function refresh() {
  dropTakenDown();
  searchAgain();
}

function prepare() {
  preparedFor = collection;
  searched = {};
  forgetHits();
  makeFacets(recount);
  byId("sort").replaceChildren(...orders().map(({ value, label }) => element("option", { value }, label)));
  byId("sort").hidden = orders().length === 1;
  say("field-names", [...new Set(collection.fields.map(({ source }) => source))].join(", "));
}

addEventListener("pagehide", leave);
byId("search-form").onsubmit = (event) => {
  event.preventDefault();
  go({ q: byId("query").value.trim(), connectors: byId("connectors").checked, page: 1 });
};
byId("connectors").onchange = () => byId("search-form").requestSubmit();
byId("sort").onchange = () => go({ sort: byId("sort").value, page: 1 });
setInterval(() => byId("repeat").checked && !searchView.box.hidden && !byId("hits").inert && repeatSearch(), REPEAT_MS);
