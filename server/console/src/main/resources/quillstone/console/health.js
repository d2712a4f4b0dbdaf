// The badge of the cluster's health, and the panel with its details.

import { fetchJson } from "./api.js";
import { byId, say, warn } from "./dom.js";
import { explain } from "./failures.js";
import { refreshPlots } from "./plots.js";
import { refreshRacks } from "./racks.js";

const BADGES = {
  green: ["Healthy", "Green: all is well."],
  yellow: ["Needs attention", "Yellow: you can go on working. Whoever runs this archive should look at the warnings."],
  red: ["Partly down", "Red: searches may be partial, and takedowns may be refused. Tell whoever runs this archive."],
};

let self;

/** Gives the failure, if the cluster could not be asked. */
export async function refreshHealth() {
  const { status, warnings = [], failure } = await fetchJson("_cluster/health").catch((failure) => ({ failure }));
  const [text, title] = BADGES[status] ?? ["", ""];
  warn("health", text);
  Object.assign(byId("health"), { title, className: `badge ${status}` });
  warn("health-warnings", [...new Set(warnings)].join("\n"));
  return failure;
}

export async function refreshPanel(mayPause) {
  // This is refused while the node cannot serve, for reasons that health gives.
  self ??= (await fetchJson("").catch(() => ({}))).name;
  say("identity", self ?? "this coordinator");
  const outcomes = await Promise.allSettled([refreshRacks(self, mayPause && self), refreshPlots()]);
  const failure = outcomes.find(({ reason }) => reason)?.reason;
  warn("cluster-warning", failure ? explain("This panel is out of date", failure) : "");
}
