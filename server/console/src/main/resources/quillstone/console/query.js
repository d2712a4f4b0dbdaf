// The query and the order that the address stands for.

import { address } from "./address.js";
import { collection } from "./collection.js";
import { isDate } from "./fields.js";
import { boundsOf, rangeOf } from "./years.js";

export const wordsQuery = () =>
  (address.q.trim() ? { search_box: { query: address.q, ...(address.connectors && { connectors: true }) } } : { match_all: {} });

/** The words within the filters, but for those on the field `except`. */
export function filteredQuery(except) {
  const byField = Map.groupBy(address.filters.filter(([path]) => path !== except), ([path]) => path);
  const filter = [...byField.values()].map((filters) => ({ bool: { should: filters.map(clauseOf) } }));
  return { bool: { must: wordsQuery(), filter } };
}

/** A filter that cannot be read matches nothing, so that no hit passes for filtered. */
function clauseOf([path, value]) {
  const field = collection.facets.find((facet) => facet.path === path);
  if (field && !isDate(field)) {
    return { term: { [path]: value } };
  }
  return field && boundsOf(value) ? { range: { [path]: rangeOf(value) } } : { match_none: {} };
}

/** Each has its `value` in an address, a `label`, and the request's `sort`. */
export function orders() {
  const { dates } = collection;
  const by = (path, order, label) =>
    ({ value: `${path}:${order}`, label: dates.length > 1 ? `${label}, by ${path}` : label, sort: [{ [path]: order }] });
  return [{ value: "", label: "Best first" },
    ...dates.flatMap(({ path }) => [by(path, "desc", "Newest first"), by(path, "asc", "Oldest first")])];
}

export const chosenOrder = () => orders().find(({ value }) => value === address.sort) ?? orders()[0];
