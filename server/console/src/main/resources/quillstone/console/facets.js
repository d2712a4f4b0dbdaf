// The facets beside the hits, and the filters chosen among them.

import { byId, element } from "./dom.js";

const MOST_AGGREGATIONS = 16;

/** The chosen bucket of each field. */
const chosen = new Map();

export const isFacet = ({ type }) => type === "keyword" || type === "date";
export const clearFilters = () => chosen.clear();
const yearOf = (millis) => new Date(millis).getUTCFullYear();

export function filters() {
  return [...chosen].map(([{ path, type }, key]) => type === "date"
    ? { range: { [path]: { gte: key, lt: new Date(key).setUTCFullYear(yearOf(key) + 1), format: "epoch_millis" } } }
    : { term: { [path]: key } });
}

/**
 * Gives each field with its `buckets` and `partial`, or with its `failure`. They are counted apart
 * from the hits, so that a field with too many values to count costs only its own facet.
 */
export async function countFacets(fields, send) {
  const groups = [...Map.groupBy(fields, (_, i) => Math.floor(i / MOST_AGGREGATIONS)).values()];
  return (await Promise.all(groups.map((group) => count(group, send)))).flat();
}

async function count(fields, send) {
  const aggs = Object.fromEntries(fields.map(({ path: field, type }, i) => [i, type === "date"
    ? { date_histogram: { field, calendar_interval: "year", min_doc_count: 1 } }
    : { terms: { field } }]));
  try {
    const { aggregations, coverage } = await send({ size: 0, aggs });
    return fields.map((field, i) => ({ field, buckets: aggregations[i].buckets, partial: coverage.partial }));
  } catch (failure) {
    return failure.status === 400 && fields.length > 1
      ? (await Promise.all(fields.map((field) => count([field], send)))).flat()
      : fields.map((field) => ({ field, failure }));
  }
}

export function showFacets(facets, onChange) {
  byId("facets").replaceChildren(...facets.flatMap((each) => facet(each, onChange)));
}

function facet({ field, buckets = [], partial, failure }, onChange) {
  const button = ({ key, doc_count: count }) => {
    const pressed = chosen.get(field) === key;
    const onclick = () => {
      pressed ? chosen.delete(field) : chosen.set(field, key);
      onChange();
    };
    return element("button", { ariaPressed: String(pressed), onclick },
      element("span", {}, String(field.type === "date" ? yearOf(key) : key)),
      element("span", { className: "count" }, count?.toLocaleString() ?? ""));
  };
  // A filter that applies is always shown, so that it can be cleared.
  const unlisted = chosen.has(field) && !buckets.some(({ key }) => key === chosen.get(field));
  const shown = [...(unlisted ? [{ key: chosen.get(field) }] : []), ...buckets].map(button);
  const note = failure ? `Not counted: ${failure.message}` : partial && "Counted in only some shards";
  const lines = [...shown, ...(note ? [element("p", { className: "quiet" }, note)] : [])];
  return lines.length ? [element("h2", {}, field.path), ...lines] : [];
}
