// Starts the page, and once a second lets it catch up with the cluster.

import { address, followAddress } from "./address.js";
import { collection, enter, fetchCollection } from "./collection.js";
import { warn } from "./dom.js";
import { explain } from "./failures.js";
import { refreshHealth, refreshPanel } from "./health.js";
import { askForKey, followKey } from "./key.js";
import { Loader } from "./loader.js";
import { searchView } from "./search-view.js";
import { closeTakedown, followTakedowns, refreshOpenReceipt } from "./takedown.js";
import { hideView, showView, view } from "./views.js";

const TICK_MS = 1000;

const opening = new Loader(fetchCollection, (opened) => {
  warn("trouble", "");
  enter(opened);
  showView();
  watchCluster();
}, (failure) => report("The archive cannot be opened", failure));

function close() {
  closeTakedown();
  hideView();
  enter(undefined);
}

function open() {
  close();
  opening.load();
}

function report(what, failure) {
  warn("trouble", failure ? explain(what, failure) : "");
  if (failure?.status === 401) {
    close();
    askForKey();
  }
}

async function watchCluster() {
  const watched = collection;
  const [failure] = await Promise.all([refreshHealth(), view === searchView && refreshPanel(watched.caller.faults)]);
  if (watched === collection) {
    report("This page may be out of date", failure);
  }
}

function tick() {
  opening.retry();
  view?.tick();
  refreshOpenReceipt();
}

followKey(open);
followAddress((before) => {
  closeTakedown();
  collection && before.index === address.index ? showView(before) : open();
});
followTakedowns(() => view?.afterTakedown(), () => view?.focus());
open();

setInterval(() => document.hidden || tick(), TICK_MS);
for (;;) {
  await new Promise((wake) => setTimeout(wake, TICK_MS));
  if (collection && !document.hidden) {
    await watchCluster();
  }
}
