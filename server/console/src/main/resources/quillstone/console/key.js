// The visitor's API key. It outlives a reload, and goes with the tab.

import { byId, say } from "./dom.js";

const ITEM = `quillstone-key ${location.pathname}`;

/** A browser that is set to store nothing throws. The key then lasts as long as the page. */
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

export let key = withStorage((storage) => storage.getItem(ITEM)) ?? "";

export function followKey(onNewKey) {
  byId("key-form").onsubmit = (event) => {
    event.preventDefault();
    key = byId("key").value.trim();
    byId("key").value = "";
    withStorage((storage) => storage.setItem(ITEM, key));
    onNewKey();
  };
  byId("forget-key").onclick = () => {
    withStorage((storage) => storage.removeItem(ITEM));
    location.reload();
  };
}

export function askForKey() {
  if (byId("key-form").hidden) {
    byId("key-form").hidden = false;
    byId("key-holder").hidden = true;
    byId("key").focus();
  }
}

export function showKeyAccepted(name) {
  byId("key-form").hidden = true;
  byId("key-holder").hidden = !key;
  say("key-name", `Key: ${name}`);
}
