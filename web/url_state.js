// What the page shows is stored in the URL's fragment, so links, reloads and Back restore it.

import { createElement } from "./dom.js";

// Browsers limit the rate of history updates.
const SAVE_DELAY_MS = 200;

const listeners = [];
let unsavedChanges = {};
let saveTimer;

export function getState() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

// An empty value removes its key.
export function formatFragment(changes = {}) {
  const entries = Object.entries({ ...getState(), ...unsavedChanges, ...changes }).filter(([, value]) => value);
  return entries.length ? `#${new URLSearchParams(entries)}` : "";
}

// Changes the current history entry, and calls no listener.
export function replaceState(changes) {
  history.replaceState(null, "", location.pathname + formatFragment(changes));
  unsavedChanges = {};
}

// The same, for state that changes with every pointer event.
export function scheduleReplaceState(changes) {
  Object.assign(unsavedChanges, changes);
  clearTimeout(saveTimer);
  saveTimer = setTimeout(replaceState, SAVE_DELAY_MS);
}

export function pushState(changes) {
  replaceState();
  const fragment = formatFragment(changes);
  if (fragment !== location.hash) history.pushState(null, "", location.pathname + fragment);
  notifyListeners(Object.keys(changes));
}

// Calls `listener` with the state now, and whenever one of `keys` is changed or pushed again.
export function watchState(keys, listener) {
  listeners.push({ keys, listener, state: getState() });
  listener(getState());
}

export function notifyListeners(pushedKeys = []) {
  const state = getState();
  for (const entry of listeners) {
    const hasChanged = entry.keys.some((key) => pushedKeys.includes(key) || state[key] !== entry.state[key]);
    entry.state = state;
    if (hasChanged) entry.listener(state);
  }
}

// Returns undefined unless `text` is `count` finite numbers, joined by "_".
export function parseNumbers(text, count) {
  const numbers = text?.split("_").map(Number);
  return numbers?.length === count && numbers.every(Number.isFinite) ? numbers : undefined;
}

export function createLink(panelId, changes, ...children) {
  const onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    pushState(changes);
    document.getElementById(panelId).scrollIntoView({ block: "nearest" });
  };
  return createElement("a", { href: formatFragment(changes), onclick }, ...children);
}

export const createPlayerLink = (id) => createLink("player", { player: id, owned: "" }, id);
export const createVesselLink = (id, changes) => createLink("vessel", { vessel: id, ...changes }, id);

addEventListener("popstate", () => {
  unsavedChanges = {};
  notifyListeners(["camera", "range"]);
});
