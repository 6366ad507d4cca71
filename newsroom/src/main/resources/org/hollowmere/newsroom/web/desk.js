// An unlocked desk's pages: they update themselves, report that someone is there, and make a long list quick to work in.

import { byId, hooks, post, startOver, update } from "./page.js";

const REPORT_EVERY_MILLIS = 10_000;

let version = document.body.dataset.version;
let updating = false;

hooks.onState.push(async (state) => {
  if (byId("threads")) document.title = state.title;
  if (updating || String(state.version) === version || !document.querySelector("[data-automatic]")) return;
  const address = byId("letters")?.dataset.address ?? "./";
  // One at a time, so that an older answer cannot replace a newer. After a failure, the next state tries again.
  updating = true;
  try {
    const isSamePage = await update(await fetch(address, { headers: { Automatic: "yes" } }), "[data-automatic]");
    // The thread has been deleted in another tab.
    if (byId("letters") && !isSamePage) startOver();
    version = String(state.version);
  } finally {
    updating = false;
  }
});

// Reading makes no requests, and must not count as being idle.
let reportedAt = Date.now();
for (const type of ["keydown", "pointermove", "pointerdown", "wheel"]) {
  addEventListener(type, () => {
    if (Date.now() - reportedAt < REPORT_EVERY_MILLIS) return;
    reportedAt = Date.now();
    post("active", {}).catch(() => {});
  }, { passive: true });
}

const ticks = () => [...document.querySelectorAll(".threads [type=checkbox]")];
let lastTicked;

byId("threads")?.addEventListener("click", ({ target, shiftKey }) => {
  if (target.type !== "checkbox") return;
  const all = ticks();
  const ends = [all.indexOf(target), all.indexOf(byId(lastTicked))];
  const range = target.id === "all" ? all : shiftKey && ends[1] >= 0 ? all.slice(Math.min(...ends), Math.max(...ends) + 1) : [];
  for (const box of range) box.checked = target.checked;
  lastTicked = target.id === "all" ? undefined : target.id;
});

byId("threads")?.addEventListener("keydown", (event) => {
  const { target, key } = event;
  const row = target.closest(".threads > li");
  if (key === "Delete") byId("delete")?.click();
  const next = { ArrowDown: row?.nextElementSibling, ArrowUp: row?.previousElementSibling }[key];
  if (!next) return;
  event.preventDefault();
  if (event.shiftKey) for (const each of [row, next]) each.firstElementChild.checked = true;
  next.children[[...row.children].indexOf(target)].focus();
});
