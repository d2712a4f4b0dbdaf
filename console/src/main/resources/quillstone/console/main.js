// Starts the page, and refreshes its view of the cluster every second.

import { fetchCollection, fetchJson, useKey } from "./api.js";
import { byId, warn } from "./dom.js";
import { refreshPlots } from "./plots.js";
import { refreshRacks } from "./racks.js";
import { startSearch } from "./search.js";

const { name: self } = await fetchJson("/");
const { faults } = await fetchJson("/_console/settings");
let collection;

byId("key-form").onsubmit = (event) => {
  event.preventDefault();
  useKey(byId("key").value);
};

async function refresh() {
  if (!collection) {
    collection = await fetchCollection();
    byId("identity").textContent = `${collection.name}, through ${self}`;
    startSearch(collection);
  }
  const [health] = await Promise.all([fetchJson("/_cluster/health"), refreshRacks(self, faults), refreshPlots()]);
  Object.assign(byId("health"), { hidden: false, textContent: health.status, className: `badge ${health.status}` });
  warn("trouble", health.warnings.join(" "));
}

for (;;) {
  try {
    await refresh();
  } catch (failure) {
    byId("key-form").hidden &&= failure.status !== 401;
    byId("health").hidden = true;
    warn("trouble", failure.status === 401 ? "Enter an API key." : `This view is out of date: ${failure.message}`);
  }
  await new Promise((wake) => setTimeout(wake, 1000));
}
