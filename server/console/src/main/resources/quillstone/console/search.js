// Runs the search that the address names, and keeps the answers in the order of their requests.

import { address, amend } from "./address.js";
import { PATIENT, fetchFrom } from "./api.js";
import { collection } from "./collection.js";
import { byId } from "./dom.js";
import { countFacets } from "./facet-counts.js";
import { awaitFacets, drawFacets, facets } from "./facets.js";
import { mayPass } from "./failures.js";
import { drawHits, hitsRequest } from "./hits.js";
import { drawPager, lastPage } from "./pager.js";
import { Retry } from "./retry.js";
import { summarize, summarizeWait } from "./summary.js";

/** A reader would rather wait this long than get a partial answer at the cluster's own deadline. */
const FIRST_TIMEOUT = "3s";

const retry = new Retry();
let sent = 0;
let countAsked = 0;

/** What is on the page, with the number of its request. An answer to an earlier one is dropped. */
let listed = { number: 0, hits: [] };
let counted = { number: 0, counts: [] };

const isIncomplete = ({ failure, partial }) => (failure ? mayPass(failure) : partial);
const sender = ({ name }, timeout) => (body) => fetchFrom(name, "_search", { ...body, timeout });

/** Until the answer comes, the last one is dimmed and its hits cannot be clicked. */
export function searchAnew() {
  abandonSearch();
  byId("hits").inert = byId("pager").inert = true;
  awaitFacets();
  summarizeWait();
  return searchAgain();
}

export function abandonSearch() {
  retry.reset();
  listed = { number: sent, hits: listed.hits };
  counted = { number: sent, counts: [] };
}

export function searchAgain(timeout = FIRST_TIMEOUT) {
  return Promise.all([list(timeout), recount(timeout)]);
}

export function dropTakenDown() {
  drawHits(listed.hits);
}

export function forgetHits() {
  listed.hits = [];
  drawHits([]);
}

/** Asks again only for what is incomplete, since the next answer may be worse. */
export function completeSearch() {
  const whole = counted.counts.filter((counts) => !isIncomplete(counts));
  // A count that is under way will replace these, and they must not outlast it.
  const lacksCounts = countAsked <= counted.number && whole.length < counted.counts.length;
  if (isIncomplete(listed) || lacksCounts) {
    retry.ifDue(() => Promise.all([isIncomplete(listed) && list(PATIENT), lacksCounts && recount(PATIENT, whole)]));
  }
}

/** Has the cluster's own deadline, to show how that is kept. Counts the facets again only if the total has changed. */
export async function repeatSearch() {
  if (await list()) {
    recount();
  }
}

/** Says whether it changed the total. */
async function list(timeout) {
  const number = ++sent;
  const answer = await sender(collection, timeout)(hitsRequest()).catch((failure) => ({ failure }));
  if (number <= listed.number) {
    return false;
  }
  const { failure, hits, coverage } = answer;
  const [total, before] = [hits?.total.value ?? 0, listed.total];
  if (!failure && !coverage.partial && address.page > lastPage(total)) {
    amend({ page: lastPage(total) });
    listed.number = sent;
    return list(timeout);
  }
  listed = { number, total, failure, partial: coverage?.partial, hits: hits?.hits ?? [] };
  byId("hits").inert = byId("pager").inert = false;
  drawHits(listed.hits);
  drawPager(total);
  summarize(answer);
  drawCounts();
  return !failure && total !== before;
}

export async function recount(timeout = FIRST_TIMEOUT, kept = []) {
  const number = ++sent;
  countAsked = number;
  const wanted = facets.filter((facet) => !kept.some((counts) => counts.facet === facet));
  const counts = [...kept, ...await countFacets(wanted, sender(collection, timeout))];
  if (number > counted.number) {
    counted = { number, counts };
    drawCounts();
  }
}

/** If the search itself failed, its warning says why, and the facets do not repeat that. */
function drawCounts() {
  if (counted.counts.length === facets.length) {
    drawFacets(listed.failure ? counted.counts.map(({ facet }) => ({ facet })) : counted.counts);
  }
}
