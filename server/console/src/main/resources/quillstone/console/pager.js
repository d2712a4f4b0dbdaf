// The pages of a search's hits.

import { address, linkTo } from "./address.js";
import { byId, element, redraw } from "./dom.js";

export const PAGE_SIZE = 20;

/** The API's limit on `from` + `size`. */
const DEEPEST_HIT = 10_000;

export const lastPage = (total) => Math.max(1, Math.ceil(Math.min(total, DEEPEST_HIT) / PAGE_SIZE));
export const hitsBefore = () => (Math.min(address.page, lastPage(Infinity)) - 1) * PAGE_SIZE;

export function drawPager(total) {
  const [page, last] = [address.page, lastPage(total)];
  const link = (to, text, properties) => element("a", { key: text, href: linkTo({ page: to }), ...properties }, text);
  const near = [...new Set([1, page - 1, page, page + 1, page + 2, last])].filter((each) => each >= 1 && each <= last);
  const numbers = near.flatMap((each, i) => [
    each > near[i - 1] + 1 && element("span", {}, "…"),
    link(each, String(each), { ariaLabel: `Page ${each}`, ariaCurrent: each === page ? "page" : null })]);
  redraw(byId("pager"), last === 1 && page === 1 ? [] : [
    page > 1 && link(Math.min(page - 1, last), "Previous", { rel: "prev" }),
    ...numbers,
    page < last && link(page + 1, "Next", { rel: "next" }),
    page === last && total > DEEPEST_HIT && element("p", {},
      `Only the first ${DEEPEST_HIT.toLocaleString()} hits are listed. Add a word or a filter to reach the others.`),
  ].filter(Boolean), byId("summary"));
}
