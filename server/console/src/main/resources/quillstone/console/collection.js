// The collection that the page is in, the choice of others, and what the visitor's key allows.

import { TO_HITS, address, amend, go } from "./address.js";
import { clusterFailure, fetchFrom, fetchJson } from "./api.js";
import { byId, element, redraw } from "./dom.js";
import { describeFields } from "./fields.js";
import { showKeyAccepted } from "./key.js";

const DEFAULT = "archive";

/** Its `name`, its `indices` with their `shardCounts`, whether it `spans` several, the `caller`, whether that `takesDown` here, and what `describeFields` gives. */
export let collection;

/** Reads the collection that the address names, or else the default or the first. */
export async function fetchCollection() {
  const wanted = address.index;
  const [caller, indices] = await Promise.all([fetchJson("_console/caller"), fetchJson("_alias")]);
  showKeyAccepted(caller.name);
  const all = Object.entries(indices).flatMap(([index, { aliases }]) => [index, ...Object.keys(aliases)]);
  const names = [...new Set(all)].filter((name) => permits(caller, name)).sort();
  const name = wanted || (names.includes(DEFAULT) ? DEFAULT : names[0]);
  offer(names, name);
  // A receipt outlives its index.
  if (!names.includes(name) && address.receipt && name) {
    return { name, caller, shardCounts: {}, indices: [], spans: false, takesDown: false, ...describeFields({}) };
  }
  if (!names.includes(name)) {
    throw clusterFailure(404, names.length
      ? { reason: `there is no collection “${name}” that you may read`, type: "index_not_found_exception" }
      : { reason: "there is no collection that you may read" });
  }
  const described = await fetchJson(encodeURIComponent(name));
  const own = Object.keys(described).sort();
  // Through a filtered alias, a key that may not name the index may only read.
  const takesDown = caller.takedown && own.some((index) => permits(caller, index) || !indices[index]?.aliases[name]?.filter);
  const shardCounts = Object.fromEntries(Object.entries(described).map(([index, { settings }]) => [index, Number(settings.index.number_of_shards)]));
  return { name, caller, shardCounts, takesDown, indices: own, spans: own.length > 1, ...describeFields(described) };
}

export function enter(entered) {
  collection = entered;
  // Which comes first depends on the key, so an address that may be shared has to name it.
  if (entered && !address.index && entered.name !== DEFAULT) {
    amend({ index: entered.name });
  }
}

/** The name by which to reach a hit's index: its own, unless the key knows it only by this alias. */
export const homeOf = (index) => (index && permits(collection.caller, index) ? index : collection.name);

/** The part of an address that tells apart the documents of one id. Any alias may come to stand for other indices. */
export const placeOf = (index) => ({ in: index === collection.name ? "" : index });

/** Each arrow key in the menu of collections opens another, and must leave the focus there. */
export const isChoosing = () => document.activeElement === byId("index");

function permits({ indices }, name) {
  const fits = (pattern) => new RegExp(`^${pattern.replace(/[^\w*]/g, "\\$&").replaceAll("*", ".*")}$`).test(name);
  return indices.length === 0 || indices.some(fits);
}

function offer(names, chosen) {
  const choice = byId("index");
  redraw(choice, names.map((name) => element("option", {}, name)));
  choice.value = chosen;
  choice.onchange = () =>
    go({ ...TO_HITS, receipts: address.receipts, receipt: address.receipt, index: choice.value, filters: [], sort: "", page: 1 });
  byId("collections").hidden = names.length === 0;
}
