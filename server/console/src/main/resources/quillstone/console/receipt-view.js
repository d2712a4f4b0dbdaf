// The page of one receipt, found by its document's id.

import { TO_HITS, address, linkTo } from "./address.js";
import { homeOf } from "./collection.js";
import { byId, redraw, warn } from "./dom.js";
import { explain } from "./failures.js";
import { Loader } from "./loader.js";
import { fetchReceipt, followErasure, receiptRows } from "./receipt.js";

const loader = new Loader(() => fetchReceipt(homeOf(address.in), address.receipt), take,
  (failure) => warn("receipt-warning", explain("The receipt cannot be shown", failure)));
let receipt;

export const receiptView = {
  box: byId("receipt-view"),
  title: () => `Receipt of ${address.receipt}`,
  show() {
    take(undefined);
    byId("all-receipts").href = linkTo({ ...TO_HITS, receipts: true });
    this.focus();
    loader.load();
  },
  leave: () => loader.abandon(),
  tick: () => (receipt?.found ? followErasure(homeOf(address.in), receipt, draw) : loader.retry()),
  afterTakedown: () => loader.load(),
  focus: () => byId("receipt-title").focus(),
};

function take(answer) {
  receipt = answer;
  draw();
}

function draw() {
  redraw(byId("found-receipt"), receipt?.found ? receiptRows(receipt) : []);
  warn("receipt-warning", receipt?.found === false
    ? `“${receipt._id}” has not been taken down in ${receipt._index}. Check the id's spelling, and the collection.` : "");
}
