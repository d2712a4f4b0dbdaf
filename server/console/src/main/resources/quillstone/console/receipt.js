// A takedown's receipt: how it is read, kept up to date and put into words.

import { PATIENT, fetchFrom } from "./api.js";
import { definitions } from "./dom.js";
import { Retry } from "./retry.js";

/** The cluster may ask a lineage's shards for a minute before it says which are away. */
const PATIENCE_MS = 75_000;

const retries = new WeakMap();

export const readReceipts = (index, path, parameters) =>
  fetchFrom(index, `${path}?${new URLSearchParams(parameters)}`, undefined, PATIENCE_MS);

/** The id is not in the path, where a proxy or the browser could change it. */
export const fetchReceipt = (index, id) => readReceipts(index, "_takedown", { id, timeout: PATIENT });

/** Called again and again, it amends a receipt until that says that the text is erased. */
export function followErasure(index, receipt, draw) {
  if (!receipt.erased) {
    retries.set(receipt, retries.get(receipt) ?? new Retry());
    retries.get(receipt).ifDue(async () => {
      const { erased, unreached, failure } = await fetchReceipt(index, receipt._id).catch((failure) => ({ failure }));
      Object.assign(receipt, { erased, unreached, failure });
      draw();
    });
  }
}

export const describeTime = (time) => time.replace("T", " ").replace(/(\.\d+)?Z$/, " UTC");

export function describeErasure({ erased, unreached, failure }) {
  if (erased) {
    return `Yes, by ${describeTime(erased)}`;
  }
  if (failure) {
    return "Not when last checked. It cannot be checked just now, and this page keeps trying.";
  }
  return unreached ? `Not yet. It waits for servers that are away (${unreached.join(", ")}): tell whoever runs this archive.`
    : "Not yet. That usually takes up to an hour, and will show here.";
}

export const receiptRows = (receipt) => definitions([
  ["Id", receipt._id],
  ["Collection", receipt._index],
  ["Taken down", describeTime(receipt.time)],
  ["Reason", receipt.reason || "(none given)"],
  ["Asked by", receipt.by],
  ["Erased from disk", describeErasure(receipt)],
]);
