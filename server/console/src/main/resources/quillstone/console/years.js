// Filters on dates, which are spans of years in UTC: "1990..1999", "1990..", "..1999" or "1995".

const MOST_YEARS_LISTED = 10;
const SPAN = /^(-?\d{1,4})?(\.\.)?(-?\d{1,4})?$/;

export const spanOf = (from, to) => (from === to ? `${from}` : `${from}..${to}`);

/** The first and last year, of which one may be "". Undefined for a text that is no span. */
export function boundsOf(span) {
  const [, from = "", dots, to = ""] = SPAN.exec(span) ?? [];
  if (dots) {
    return from || to ? [from, to] : undefined;
  }
  return from && !to ? [from, from] : undefined;
}

export function describeSpan(span) {
  const [from, to] = boundsOf(span) ?? [span, span];
  if (from && to) {
    return from === to ? from : `${from}–${to}`;
  }
  return from ? `from ${from}` : `up to ${to}`;
}

export function rangeOf(span) {
  const [from, to] = boundsOf(span);
  const start = (year) => new Date(0).setUTCFullYear(year);
  return { ...(from && { gte: start(Number(from)) }), ...(to && { lt: start(Number(to) + 1) }), format: "epoch_millis" };
}

/**
 * A histogram's years, or its decades if those are many, the latest first. None reaches out of the span `within`.
 * One of several years has no `count`, since a document may have a date in each.
 */
export function spansIn(buckets, within = "") {
  const [least, most] = (boundsOf(within) ?? ["", ""]).map((bound, i) => (bound ? Number(bound) : [-Infinity, Infinity][i]));
  const years = buckets.map(({ key, doc_count: count }) => ({ year: new Date(key).getUTCFullYear(), count }))
    .filter(({ year }) => least <= year && year <= most);
  const width = years.length > MOST_YEARS_LISTED ? 10 : 1;
  return [...Map.groupBy(years.toReversed(), ({ year }) => Math.floor(year / width) * width)].map(([from, own]) => ({
    value: spanOf(Math.max(from, least), Math.min(from + width - 1, most)),
    count: own.length === 1 ? own[0].count : undefined,
  }));
}
