// The page of an id's receipt, or of one for each index of an alias.

import { TO_HITS, address, linkTo } from "./address.js";
import { clusterFailure, fetchJson } from "./api.js";
import { collection, homeOf, isChoosing } from "./collection.js";
import { byId, element, redraw, warn } from "./dom.js";
import { explain } from "./failures.js";
import { Loader } from "./loader.js";
import { fetchReceipt, followErasure, receiptRows } from "./receipt.js";

const loader = new Loader(lookUp, take,
  (failure) => warn("receipt-warning", explain("The receipt cannot be shown", failure)));
let answers = [];

export const receiptView = {
  box: byId("receipt-view"),
  title: () => `Receipt of ${address.receipt}`,
  show() {
    take([]);
    byId("all-receipts").href = linkTo({ ...TO_HITS, receipts: true });
    isChoosing() || this.focus();
    loader.load();
  },
  leave: () => loader.abandon(),
  tick() {
    loader.retry();
    found().forEach((receipt) => followErasure(homeOf(receipt._index), receipt, draw));
  },
  afterTakedown: () => loader.load(),
  focus: () => byId("receipt-title").focus(),
};

const found = () => answers.filter((answer) => answer.found);

async function lookUp() {
  const { name } = collection;
  // An alias may have gained an index since the page was opened.
  const indices = await fetchJson(encodeURIComponent(name)).then(Object.keys, () => collection.indices);
  const spans = indices.length > 1;
  const homes = new Set((spans && !address.in ? indices : [address.in]).map(homeOf));
  return Promise.all([...homes].map((home) => fetchReceipt(home, address.receipt))).catch((failure) => {
    throw failure.status === 400 && spans && homes.has(name)
      ? clusterFailure(403, { reason: `${name} stands for several collections, which your key may not name` }) : failure;
  });
}

function take(read) {
  answers = read;
  draw();
}

function draw() {
  redraw(byId("found-receipt"), found().map((receipt) => element("dl", {}, receiptRows(receipt))));
  warn("receipt-warning", answers.length && !found().length
    ? `“${answers[0]._id}” has not been taken down in ${answers.map(({ _index }) => _index).join(" or ")}. Check the id's spelling, and the collection.` : "");
}
