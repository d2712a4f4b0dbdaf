// The filters in use. Each is shown above the hits, whether or not any hit or facet has its value.

import { address, go } from "./address.js";
import { collection } from "./collection.js";
import { byId, element, redraw } from "./dom.js";
import { isDate, labelOf } from "./fields.js";
import { describeSpan } from "./years.js";

export const chosenIn = (path) => address.filters.filter(([field]) => field === path).map(([, value]) => value);

export function choose(path, values) {
  go({ filters: [...address.filters.filter(([field]) => field !== path), ...values.map((value) => [path, value])], page: 1 });
}

export const drop = (path, value) => choose(path, chosenIn(path).filter((each) => each !== value));

export function describeValue(path, value) {
  return collection.facets.some((field) => field.path === path && isDate(field)) ? describeSpan(value) : value.trim() || "(empty)";
}

export function drawFilters() {
  const chips = address.filters.map(([path, value]) => {
    const text = `${labelOf(path)}: ${describeValue(path, value)}`;
    return element("button",
      { key: `${path} ${value}`, className: "chip", ariaLabel: `Remove the filter ${text}`, onclick: () => drop(path, value) }, text);
  });
  const clear = element("button", { className: "small", onclick: () => go({ filters: [], page: 1 }) }, "Remove all");
  redraw(byId("chosen"), chips.length > 1 ? [...chips, clear] : chips, byId("summary"));
}
