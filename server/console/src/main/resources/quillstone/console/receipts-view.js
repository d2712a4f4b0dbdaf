// The list of a collection's receipts, the latest first.

import { TO_HITS, go, linkTo } from "./address.js";
import { clusterFailure } from "./api.js";
import { collection, isChoosing } from "./collection.js";
import { byId, element, redraw, say, warn } from "./dom.js";
import { explain } from "./failures.js";
import { Loader } from "./loader.js";
import { describeErasure, describeTime, followErasure, readReceipts } from "./receipt.js";

/** The API lists by shard and id, so the latest are known only once all are read. This many are about 10 MB. */
const MOST_READ = 50_000;
const SHOWN_AT_ONCE = 20;

const loader = new Loader(fetchReceipts, take, (failure) => {
  say("receipts-summary", "");
  warn("receipts-warning", explain("The receipts cannot be listed", failure));
});
let receipts = [];
let shown = 0;
let turn = 0;

export const receiptsView = {
  box: byId("receipts-view"),
  title: () => "Receipts",
  show() {
    [receipts, shown] = [[], SHOWN_AT_ONCE];
    draw();
    warn("receipts-warning", "");
    say("receipts-summary", "Loading…");
    isChoosing() || this.focus();
    loader.load();
  },
  leave: () => loader.abandon(),
  tick() {
    loader.retry();
    const open = receipts.slice(0, shown).filter(({ erased }) => !erased);
    if (open.length) {
      followErasure(collection.name, open[turn++ % open.length], draw);
    }
  },
  afterTakedown: () => loader.load(),
  focus: () => byId("receipts-title").focus(),
};

async function fetchReceipts() {
  const { name, spans } = collection;
  if (spans) {
    throw clusterFailure(400, { reason: `${name} stands for several collections, and each has its own`, type: "index_not_named" });
  }
  const read = [];
  let after;
  do {
    const page = await readReceipts(name, "_takedowns", after && { after });
    read.push(...page.receipts);
    after = page.next;
  } while (after && read.length < MOST_READ);
  return { read, whole: !after };
}

function take({ read, whole }) {
  receipts = read.sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
  const count = read.length.toLocaleString();
  say("receipts-summary", ["Nothing has been taken down.", "1 receipt"][read.length] ?? `${count} receipts, the latest first`);
  warn("receipts-warning", whole ? "" : `Only ${count} receipts were read, so the latest may be missing. `
    + "Find any one by its id, or export them all with the command “quillstone receipts”.");
  draw();
}

function draw() {
  redraw(byId("receipts"), receipts.slice(0, shown).map((receipt) => element("li", {},
    element("h3", {}, element("a", { key: receipt._id, href: linkTo({ ...TO_HITS, receipt: receipt._id }) }, receipt._id)),
    element("p", { dir: "auto" }, receipt.reason ?? ""),
    element("p", { className: "quiet" }, `${describeTime(receipt.time)}, by ${receipt.by}`),
    element("p", { className: "quiet" }, `Erased from disk: ${describeErasure(receipt)}`))));
  byId("more-receipts").hidden = shown >= receipts.length;
}

byId("more-receipts").onclick = () => {
  shown += SHOWN_AT_ONCE;
  draw();
  byId("receipts").querySelectorAll("a")[shown - SHOWN_AT_ONCE].focus();
};
byId("receipt-form").onsubmit = (event) => {
  event.preventDefault();
  // Spaces around a pasted id are a slip, unless a receipt has them.
  const typed = byId("receipt-id").value;
  go({ ...TO_HITS, receipt: receipts.some(({ _id }) => _id === typed) ? typed : typed.trim() || typed });
};
