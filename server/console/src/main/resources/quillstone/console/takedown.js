// The dialog that takes a document down. Each document has its own outcome, which shows only under
// its own id: in the dialog while that is open for it, and otherwise in a notice above the hits.

import { clusterFailure, fetchJson } from "./api.js";
import { byId, element, warn } from "./dom.js";

/** After these, the cluster has written nothing and never will. */
const REFUSALS = [400, 401, 403, 409, 410, 413, 429, 503];

/** By id: `title`, `reason`, `state` (new, pending, done, refused or unknown) and `seen`. */
const takedowns = new Map();
let collection;
let onOutcome;
let current;

export const isTakenDown = (id) => takedowns.get(id)?.state === "done";

export function startTakedowns(name, afterEach) {
  collection = name;
  onOutcome = afterEach;
  byId("takedown").onclose = draw;
  byId("takedown-form").onsubmit = (event) => {
    event.preventDefault();
    const reason = byId("reason").value.trim();
    if (reason && current.state !== "pending") {
      takeDown(current, reason);
    }
  };
}

export function offerTakedown(id, title) {
  if (!takedowns.has(id)) {
    takedowns.set(id, { id, title, reason: "", state: "new", seen: true });
  }
  current = takedowns.get(id);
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
    Object.assign(takedown, { receipt: await send(takedown.id, reason), state: "done" });
  } catch (failure) {
    // A refusal of this try says nothing of an earlier one.
    const refused = REFUSALS.includes(failure.status) && !inDoubt;
    Object.assign(takedown, { problem: failure.message, state: refused ? "refused" : "unknown" });
  }
  takedown.seen = false;
  draw();
  onOutcome();
}

/** As a bulk, since a browser would resolve the ids "." and ".." in a path. */
async function send(id, reason) {
  const { error, status, items } =
    await fetchJson(`/${collection}/_bulk?timeout=8s`, `${JSON.stringify({ takedown: { _id: id, reason } })}\n`);
  const result = items?.[0]?.takedown ?? { error, status };
  if (!result.receipt) {
    throw result.error ? clusterFailure(result.status, result.error) : new Error("the answer had no receipt");
  }
  return result.receipt;
}

function outcome({ id, state, problem, reason, receipt }) {
  switch (state) {
    case "pending": return `Taking ${id} down…`;
    case "refused": return `${id} was not taken down: ${problem}.`;
    case "unknown": return `It is not known whether ${id} was taken down: ${problem}. It is safe to try again.`;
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
  const notices = [...takedowns.values()].filter((each) => each !== open && unsettled(each)).map(notice);
  // A button that is replaced loses the focus, and any click that is under way.
  if (notices.map((each) => each.textContent).join("") !== byId("notices").textContent) {
    byId("notices").replaceChildren(...notices);
  }
}

function notice(takedown) {
  return element("p", { className: "warning" },
    element("button", { className: "small", onclick: () => offerTakedown(takedown.id, takedown.title) }, "Show"),
    outcome(takedown));
}

function drawDialog(takedown) {
  const { id, title, state, receipt } = takedown;
  byId("takedown-id").textContent = id;
  byId("takedown-title").textContent = title;
  byId("takedown-form").hidden = state === "done";
  byId("reason").readOnly = byId("confirm").disabled = state === "pending";
  warn("takedown-warning", state === "done" ? "" : outcome(takedown));
  byId("receipt").hidden = state !== "done";
  if (state === "done") {
    byId("receipt-outcome").textContent = outcome(takedown);
    const fields = {
      Id: id,
      Title: title,
      Time: receipt.time,
      Reason: receipt.reason,
      "Asked by": receipt.by,
      "Erased from disk": receipt.erased ?? "not yet",
    };
    byId("receipt-fields").replaceChildren(
      ...Object.entries(fields).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, String(value))]));
  }
}
