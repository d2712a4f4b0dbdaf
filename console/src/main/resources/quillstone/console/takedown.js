// The dialog that takes a document down and shows the receipt.

import { fetchJson } from "./api.js";
import { byId, element, warn } from "./dom.js";

export function offerTakedown(collection, id, title, onDone) {
  byId("takedown-id").textContent = id;
  byId("takedown-title").textContent = title;
  byId("takedown-form").reset();
  byId("takedown-form").hidden = false;
  byId("receipt").hidden = true;
  warn("takedown-warning", "");
  byId("takedown-form").onsubmit = async (event) => {
    event.preventDefault();
    try {
      const path = `/${collection}/_takedown/${encodeURIComponent(id)}`;
      const { receipt } = await fetchJson(path, { reason: byId("reason").value });
      onDone();
      showReceipt(id, receipt);
    } catch (failure) {
      warn("takedown-warning", `${failure.message}. It is safe to try again.`);
    }
  };
  byId("takedown").showModal();
}

function showReceipt(id, receipt) {
  const fields = {
    Id: id,
    Time: receipt.time,
    Reason: receipt.reason,
    "Asked by": receipt.by,
    "Erased from disk": receipt.erased ?? "not yet",
  };
  byId("receipt-fields").replaceChildren(
    ...Object.entries(fields).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, String(value))]));
  byId("takedown-form").hidden = true;
  byId("receipt").hidden = false;
}
