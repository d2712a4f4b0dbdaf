// The map: a box for each rack, and a square for each replica of each of its nodes.

import { fetchJson } from "./api.js";
import { byId, element, warn } from "./dom.js";

const PAUSE_SECONDS = 10;
const MANY_REPLICAS = 100;
let drawn = "";

export async function refreshRacks(self, faults) {
  const [nodes, replicas] = await Promise.all([fetchJson("_cat/nodes?format=json"), fetchJson("_cat/shards?format=json")]);
  // Drawing again would take a button from under the pointer, so only a change is drawn.
  const state = JSON.stringify([nodes, replicas, self, faults]);
  if (state === drawn) {
    return;
  }
  drawn = state;
  const held = Map.groupBy(replicas, (replica) => replica.node);
  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  byId("racks").replaceChildren(...racks.map(([rack, members]) =>
    element("div", { className: "rack" },
      element("div", { className: "rack-head" },
        element("b", {}, `Rack ${rack}`),
        members.some((node) => node.name === self)
          ? element("span", { className: "quiet" }, "serves this page")
          : faults ? pauseButton(rack) : ""),
      ...members.flatMap((node) => nodeRows(node, held.get(node.name) ?? [])))));
}

function nodeRows(node, replicas) {
  const leads = node.cluster_manager === "*" ? ", leads the controllers" : "";
  return [
    element("div", { className: "quiet" }, `${node.name}: ${node.state}${leads}`),
    element("div", { className: replicas.length > MANY_REPLICAS ? "replicas many" : "replicas" },
      ...replicas.map(({ shard, state }) => element("i", { className: state, title: `shard ${shard}` }))),
  ];
}

function pauseButton(rack) {
  const onclick = () => {
    byId("repeat").checked = true;
    warn("pause-warning", "");
    fetchJson("_faults/rack", { rack, ms: PAUSE_SECONDS * 1000 })
      .catch((failure) => warn("pause-warning", `The pause of rack ${rack} failed: ${failure.message}`));
  };
  return element("button", { className: "small", onclick }, `Pause for ${PAUSE_SECONDS} s`);
}
