// A shard has a number in its index, one in the cluster, which health uses, and one in each answer.

import { fetchJson } from "./api.js";
import { collection } from "./collection.js";

/** Each has the `state` OUTNUMBERED in place of STARTED, if most replicas of its shard are not started. */
export async function fetchReplicas() {
  const rows = await fetchJson("_cat/shards?format=json&h=index,shard,number,state,node");
  // A replica that is moving away still serves.
  const replicas = rows.map((row) => (row.state === "RELOCATING" ? { ...row, state: "STARTED" } : row));
  const byShard = Map.groupBy(replicas, ({ number }) => number);
  const hasMajority = (all) => 2 * all.filter(({ state }) => state === "STARTED").length > all.length;
  return replicas.map((replica) =>
    (replica.state === "STARTED" && !hasMajority(byShard.get(replica.number)) ? { ...replica, state: "OUTNUMBERED" } : replica));
}

export const describeShard = ({ index, shard, number }) =>
  `shard ${shard} of ${index}${number === shard ? "" : `, which health calls shard ${number}`}`;

/**
 * Puts an answer's `ranges`, such as "0-2,7", as numbers within each index. It gives nothing if the
 * `total` shows that the collection's indices have changed.
 */
export function nameShards(ranges, total) {
  const bounds = ranges.split(",").map((range) => range.split("-").map(Number));
  let first = 0;
  const parts = collection.indices.flatMap((index) => {
    const count = collection.shardCounts[index];
    const own = bounds.map(([from, to = from]) => [Math.max(from - first, 0), Math.min(to - first, count - 1)])
      .filter(([from, to]) => from <= to).map(([from, to]) => (from < to ? `${from}-${to}` : from)).join(",");
    first += count;
    return own ? [collection.spans ? `${own} of ${index}` : own] : [];
  });
  return first === total ? parts.join("; ") : "";
}
