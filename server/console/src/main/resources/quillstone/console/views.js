// Shows the one view that the address names.
//
// A view has its `box` and `title()`. `show(before)` draws it for the address, and `leave()` drops what
// it has asked for. `tick()` comes every second, and `afterTakedown()` at each takedown's outcome.

import { TO_HITS, address, linkTo } from "./address.js";
import { collection } from "./collection.js";
import { documentView } from "./document-view.js";
import { byId, element, redraw } from "./dom.js";
import { receiptView } from "./receipt-view.js";
import { receiptsView } from "./receipts-view.js";
import { searchView } from "./search-view.js";

export let view;

/** `before` is the former address, if that was of the same collection. */
export function showView(before) {
  const next = (address.receipt && receiptView) || (address.receipts && receiptsView) || (address.doc && documentView) || searchView;
  if (next !== view) {
    hideView();
    view = next;
    view.box.hidden = false;
  }
  document.title = [view.title(), collection.name, "Quillstone"].filter(Boolean).join(" · ");
  const link = (text, to, receipts) =>
    element("a", { key: text, href: linkTo({ ...TO_HITS, receipts }), ariaCurrent: view === to ? "page" : null }, text);
  redraw(byId("views"), [link("Search", searchView, false), ...(collection.takesDown ? [link("Receipts", receiptsView, true)] : [])]);
  view.show(before);
}

export function hideView() {
  if (view) {
    view.leave();
    view.box.hidden = true;
    view = undefined;
    byId("views").replaceChildren();
  }
}
