// Starts the page, and refreshes its view of the cluster every second.

import { fetchCollection, fetchJson, hasKey, useKey } from "./api.js";
import { byId, warn } from "./dom.js";
import { refreshPlots } from "./plots.js";
import { refreshRacks } from "./racks.js";
import { startSearch } from "./search.js";

// Each of these is asked for until it is known, so that a page opened in an outage recovers.
let self;
let faults;
let collection;

byId("key-form").onsubmit = (event) => {
  event.preventDefault();
  useKey(byId("key").value);
};

async function identify() {
  if (!collection) {
    collection = await fetchCollection();
    startSearch(collection);
    offerIndices(collection);
  }
  faults ??= (await fetchJson("/_console/settings")).faults;
  // This is refused while the node cannot serve, for reasons that health gives.
  self ??= (await fetchJson("/").catch(() => ({}))).name;
  byId("identity").textContent = self ? `${collection.name}, through ${self}` : collection.name;
}

/** Choosing another loads the page anew, so that no hit of one index can be taken down in another. */
function offerIndices({ name, names }) {
  const choice = byId("index");
  choice.replaceChildren(...names.map((each) => new Option(each, each, false, each === name)));
  choice.hidden = names.length < 2;
  choice.onchange = () => location.assign(`?${new URLSearchParams({ index: choice.value })}`);
}

async function refreshHealth() {
  const { status, warnings } = await fetchJson("/_cluster/health");
  Object.assign(byId("health"), { hidden: false, textContent: status, className: `badge ${status}` });
  warn("health-warnings", warnings.join("\n"));
}

function explain(failure) {
  if (failure.status !== 401) {
    return `This view is out of date: ${failure.message}`;
  }
  byId("key-form").hidden = false;
  return hasKey() ? "That API key is not valid." : "Enter an API key.";
}

for (;;) {
  const [health, ...others] =
    await Promise.allSettled([refreshHealth(), identify().then(() => refreshRacks(self, faults && self)), refreshPlots()]);
  if (health.reason) {
    byId("health").hidden = true;
    warn("health-warnings", "");
  }
  const failure = [health, ...others].find(({ reason }) => reason)?.reason;
  warn("trouble", failure ? explain(failure) : "");
  await new Promise((wake) => setTimeout(wake, 1000));
}
