// Counts the facets, apart from the hits, so that a field with too many values costs only its own facet.

import { isDate } from "./fields.js";
import { chosenIn } from "./filters.js";
import { filteredQuery } from "./query.js";
import { boundsOf, rangeOf, spansIn } from "./years.js";

const FACETS_IN_A_REQUEST = 16;

/**
 * Takes facets, each a `field` with the `size` wanted and the text that values must be `containing`.
 * Gives each `facet` with its `values`, `more` and `partial`, or with its `failure`.
 */
export async function countFacets(facets, send) {
  // A field is counted without its own filter, so that more of its values can be chosen. Years narrow down instead.
  const apart = facets.filter(({ field }) => !isDate(field) && chosenIn(field.path).length);
  const groups = Map.groupBy(facets.filter((facet) => !apart.includes(facet)), (_, i) => Math.floor(i / FACETS_IN_A_REQUEST));
  return (await Promise.all([
    ...apart.map((facet) => count([facet], filteredQuery(facet.field.path), send)),
    ...[...groups.values()].map((group) => count(group, filteredQuery(), send)),
  ])).flat();
}

async function count(facets, query, send) {
  try {
    const { aggregations, coverage } = await send({ query, size: 0, aggs: { ...facets.map(aggregation) } });
    return await Promise.all(facets.map((facet, i) => {
      const { buckets } = aggregations[i];
      const values = isDate(facet.field) ? spansIn(buckets, chosenIn(facet.field.path)[0])
        : buckets.map((bucket) => ({ value: bucket.key_as_string ?? bucket.key, count: bucket.doc_count }));
      const counts = { facet, values: values.slice(0, facet.size), more: values.length > facet.size, partial: coverage.partial };
      return withDecadesCounted(counts, query, send).catch((failure) => ({ facet, failure }));
    }));
  } catch (failure) {
    return failure.status === 400 && facets.length > 1
      ? (await Promise.all(facets.map((facet) => count([facet], query, send)))).flat()
      : facets.map((facet) => ({ facet, failure }));
  }
}

/** Counts each by the very filter that choosing it would set. */
async function withDecadesCounted(counts, query, send) {
  const spans = counts.values.filter(({ value, count }) => count === undefined && boundsOf(value)).map(({ value }) => value);
  if (spans.length === 0) {
    return counts;
  }
  const filters = Object.fromEntries(spans.map((span) => [span, { range: { [counts.facet.field.path]: rangeOf(span) } }]));
  const { aggregations, coverage } = await send({ query, size: 0, aggs: { decades: { filters: { filters } } } });
  const values = counts.values.map(({ value, count }) => ({ value, count: count ?? aggregations.decades.buckets[value]?.doc_count }));
  return { ...counts, values, partial: counts.partial || coverage.partial };
}

function aggregation({ field, size, containing }) {
  return isDate(field)
    ? { date_histogram: { field: field.path, calendar_interval: "year", min_doc_count: 1 } }
    : { terms: { field: field.path, size: size + 1, ...(containing && { include: `.*${inAnyCase(containing)}.*` }) } };
}

/** A regular expression for that very text. */
function inAnyCase(text) {
  return [...text].map((sign) => {
    const forms = [sign, sign.toLowerCase(), sign.toUpperCase()].filter((form) => [...form].length === 1);
    return /[\p{L}\p{N}]/u.test(sign) ? `[${[...new Set(forms)].join("")}]` : `\\${sign}`;
  }).join("");
}
