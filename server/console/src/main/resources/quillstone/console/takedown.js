// The dialog that takes a document down. Each document has its own outcome, which shows only under
// its own id and index: in the dialog while that is open for it, and otherwise in a notice.

import { TO_HITS, linkTo } from "./address.js";
import { PATIENT, clusterFailure, fetchFrom } from "./api.js";
import { collection, homeOf, placeOf } from "./collection.js";
import { byId, element, redraw, say, warn } from "./dom.js";
import { cause, mayPass } from "./failures.js";
import { valuesOf } from "./fields.js";
import { followErasure, receiptRows } from "./receipt.js";

/** After these, the cluster has written nothing and never will. */
const REFUSALS = [400, 401, 403, 404, 409, 410, 413, 429, 503];

/** A takedown waits no longer than this to learn whether its document has changed. */
const LOOK_MS = 3000;

/** By `keyOf`: `index`, `home`, `id`, `title`, `titlePath`, `seqNo`, `link`, `reason`, `state` (new, pending, done, refused or unknown) and `seen`. */
const takedowns = new Map();
let onOutcome;
let current;

const keyOf = (hit) => `${hit._index} ${hit._id}`;

export const isTakenDown = (hit) => takedowns.get(keyOf(hit))?.state === "done";
export const closeTakedown = () => byId("takedown").close();

/** A list of the button, or of none if the visitor's key takes nothing down. */
export function takedownButton(hit, title) {
  const properties = { key: keyOf(hit), className: "small take-down", ariaLabel: `Take down ${title}, in ${hit._index}`,
    onclick: () => offer(hit, title) };
  return collection.takesDown ? [element("button", properties, "Take down")] : [];
}

export function refreshOpenReceipt() {
  if (byId("takedown").open && current.state === "done") {
    followErasure(current.home, current.receipt, draw);
  }
}

/** `placeFocus` is called if the dialog closes when the button that opened it has gone. */
export function followTakedowns(afterEach, placeFocus) {
  onOutcome = afterEach;
  byId("takedown").onclose = () => {
    draw();
    if (!byId("takedown").open && !document.activeElement.closest("header, main")) {
      placeFocus();
    }
  };
  byId("takedown-form").onsubmit = (event) => {
    event.preventDefault();
    const reason = byId("reason").value.trim();
    if (reason && current.state !== "pending") {
      takeDown(current, reason);
    }
  };
}

function offer(hit, title) {
  const key = keyOf(hit);
  if (!takedowns.has(key)) {
    takedowns.set(key, { key, index: hit._index, id: hit._id, reason: "", state: "new", seen: true });
  }
  const link = linkTo({ ...TO_HITS, receipt: hit._id, ...placeOf(hit._index) });
  openDialog(Object.assign(takedowns.get(key),
    { home: homeOf(hit._index), title, titlePath: collection.titleIn(hit._index), seqNo: hit._seq_no, link }));
}

function openDialog(takedown) {
  current = takedown;
  byId("reason").value = current.reason;
  // The browser gives the focus to the first control that is visible as the dialog opens.
  drawDialog(current);
  byId("takedown").showModal();
  draw();
}

async function takeDown(takedown, reason) {
  const inDoubt = takedown.state === "unknown";
  Object.assign(takedown, { reason, state: "pending" });
  draw();
  try {
    Object.assign(takedown, { receipt: await send(takedown), state: "done" });
  } catch (failure) {
    // A refusal of this try says nothing of an earlier one.
    const refused = REFUSALS.includes(failure.status) && !inDoubt;
    Object.assign(takedown, { failure, state: refused ? "refused" : "unknown" });
  }
  takedown.seen = false;
  draw();
  onOutcome();
}

/** An alias may have moved since the hit was found, to an index where its id is another document's. */
async function requireLeadsTo(alias, index) {
  if (!Object.hasOwn(await fetchFrom(alias, "_mapping"), index)) {
    throw clusterFailure(409, { reason: `${alias} no longer stands for ${index}, so search again` });
  }
}

/** The id may be another document's by now, which the dialog then names. One that cannot be read is taken down all the same. */
async function requireUnchanged(takedown) {
  const { home, id, titlePath, seqNo } = takedown;
  const present = await fetchFrom(home, "_mget", { ids: [id] }, LOOK_MS).then(({ docs }) => docs?.[0], () => undefined);
  if (present?.found && present._seq_no !== seqNo) {
    Object.assign(takedown, { title: valuesOf(present._source).get(titlePath)?.join(", ") ?? id, seqNo: present._seq_no });
    throw clusterFailure(409, { reason: "it has been edited or replaced", type: "changed" });
  }
}

/** As a bulk, since a browser would resolve the ids "." and ".." in a path. */
async function send(takedown) {
  const { home, index, id, reason } = takedown;
  if (home !== index) {
    await requireLeadsTo(home, index);
  }
  await requireUnchanged(takedown);
  const { error, status, items } =
    await fetchFrom(home, `_bulk?timeout=${PATIENT}`, `${JSON.stringify({ takedown: { _id: id, reason } })}\n`);
  const result = items?.[0]?.takedown ?? { error, status };
  if (!result.receipt) {
    throw result.error ? clusterFailure(result.status, result.error) : new Error("the answer had no receipt");
  }
  return { _index: result._index, _id: id, ...result.receipt };
}

function outcome({ home, id, title, state, failure, reason, receipt }) {
  if (state === "refused" && failure.type === "changed") {
    return `${id} was not taken down, since ${failure.message}. Check that you mean “${title}”, and try again.`;
  }
  switch (state) {
    case "pending": return `Taking ${id} down…`;
    case "refused": return failure.status === 404 ? `${id} was not taken down: ${home} is gone, so search again.`
      : `${id} was not taken down: ${cause(failure)}. `
      + (mayPass(failure) ? "Try again in a moment." : "If you cannot mend that, ask whoever runs this archive.");
    case "unknown": return `It is not known whether ${id} was taken down: ${cause(failure)}. It is safe to try again.`;
    case "done": return receipt.reason === reason ? `${id} is taken down.`
      : `${id} had already been taken down. Its first receipt stands, and your reason was not recorded.`;
    default: return "";
  }
}

function draw() {
  const open = byId("takedown").open && current;
  if (open) {
    current.seen = true;
    drawDialog(current);
  }
  const unsettled = ({ state, seen }) => !seen || state === "pending" || state === "unknown";
  redraw(byId("notices"), [...takedowns.values()].filter((each) => each !== open && unsettled(each)).map(notice));
}

function notice(takedown) {
  return element("p", { className: "warning" },
    element("button", { key: takedown.key, className: "small", onclick: () => openDialog(takedown) }, "Show"),
    `In ${takedown.index}: ${outcome(takedown)}`);
}

function drawDialog(takedown) {
  const { id, index, title, link, state, receipt } = takedown;
  const justDone = state === "done" && byId("receipt").hidden;
  byId("takedown-id").textContent = id;
  byId("takedown-index").textContent = index;
  byId("takedown-title").textContent = title;
  byId("takedown-form").hidden = state === "done";
  byId("reason").readOnly = byId("confirm").disabled = state === "pending";
  warn("takedown-warning", state === "done" ? "" : outcome(takedown));
  byId("receipt").hidden = state !== "done";
  if (state === "done") {
    say("receipt-outcome", `${outcome(takedown)} Its title was “${title}”.`);
    redraw(byId("receipt-fields"), receiptRows(receipt));
    byId("receipt-link").href = link;
  }
  if (justDone) {
    byId("receipt").focus();
  }
}
