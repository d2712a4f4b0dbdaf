// The map: a box for each rack, and a square for each replica of each of its nodes.

import { fetchJson } from "./api.js";
import { byId, element, redraw, warn } from "./dom.js";
import { describeShard, fetchReplicas } from "./shards.js";

const PAUSE_SECONDS = 10;
const MANY_REPLICAS = 100;
let drawn = "";

export async function refreshRacks(self, faults) {
  const [nodes, replicas] = await Promise.all([fetchJson("_cat/nodes?format=json"), fetchReplicas()]);
  // There may be many thousands of squares, so they are made only after a change.
  const state = JSON.stringify([nodes, replicas, self, faults]);
  if (state === drawn) {
    return;
  }
  drawn = state;
  const held = Map.groupBy(replicas, (replica) => replica.node);
  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  redraw(byId("racks"), racks.map(([rack, members]) =>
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
      ...replicas.map((replica) => element("i", { className: replica.state, title: describeShard(replica) }))),
  ];
}

function pauseButton(rack) {
  const onclick = () => {
    byId("repeat").checked = true;
    warn("pause-warning", "");
    fetchJson("_faults/rack", { rack, ms: PAUSE_SECONDS * 1000 })
      .catch((failure) => warn("pause-warning", `The pause of rack ${rack} failed: ${failure.message}`));
  };
  return element("button", { key: rack, className: "small", onclick }, `Pause for ${PAUSE_SECONDS} s`);
}
