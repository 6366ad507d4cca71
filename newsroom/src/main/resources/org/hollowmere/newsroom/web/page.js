// What every page does. The pages work without scripts, except for attachments and updating themselves.
// All words come from the page or the program.

const POLL_MILLIS = 2000;
const ANSWER_WITHIN_MILLIS = 10_000;
const TRIES = 3;
const RETRY_MILLIS = 300;
const SETTLE_MILLIS = 1000;
const SAME_SPOT_PIXELS = 10;

export const byId = (id) => document.getElementById(id);

const { instance, ended: endedText, endedText: copyText, unlocked } = document.body.dataset;
const otherTabs = new BroadcastChannel(location.pathname.split("/")[1]);
let ended = false;
// Whether it has ended only because the program did not answer, and not for Quit, Lock or another page.
let cutOff = false;
let answeredAt = Date.now();

// Others' hooks. Each of beforeSubmit may return false to stop a form from being sent, and each of beforeReload to put a reload off.
export const hooks = { beforeSubmit: [], beforeBlank: [], beforeReload: [], onState: [] };

// A browser keeps a page for its Back button even if told not to store it, so nothing is left in one.
function blank() {
  hooks.beforeBlank.forEach((hook) => hook());
  ended = true;
  cutOff = false;
  document.body.replaceChildren();
}
addEventListener("pagehide", blank);
addEventListener("pageshow", (event) => { if (event.persisted) location.reload(); });

// Or the browser would keep the form that led here, perhaps with a phrase in it, in order to send it again.
history.replaceState(null, "");

// Shows nothing more, except a source's unsent text if the program has stopped without being asked to.
function end({ unasked }) {
  const text = unasked && unlocked === undefined ? byId("text") : undefined;
  ended = true;
  cutOff = unasked;
  const main = document.createElement("main");
  main.appendChild(document.createElement("h1")).textContent = endedText;
  if (text?.value) {
    const form = main.appendChild(document.createElement("form"));
    form.action = "./"; // Chromium would tell Google of a field outside a form. See LocalSite.java.
    const label = form.appendChild(document.createElement("label"));
    label.className = "choice";
    label.append(copyText, text);
    text.disabled = false;
    text.removeAttribute("aria-describedby");
  }
  document.body.replaceChildren(main);
}

// For a page that shows what must no longer be seen.
export function startOver() {
  blank();
  location.replace("./");
}

otherTabs.onmessage = ({ data }) => {
  if (data === "quit") end({ unasked: false });
  else if (unlocked !== undefined) blank();
};

// Whoever takes the port after the program has ended cannot know its secret. A change of network fails even local requests.
async function askProgram() {
  for (let tries = 0; tries < TRIES; tries++) {
    const signal = AbortSignal.timeout(ANSWER_WITHIN_MILLIS);
    const state = await fetch("state", { signal }).then((response) => response.json()).catch(() => ({}));
    if (state.instance === instance) {
      answeredAt = Date.now();
      return state;
    }
    await new Promise((resume) => setTimeout(resume, RETRY_MILLIS));
  }
}

// Whether it is still this program that answers. If not, this copy of the page posts nothing more, except in reloadIfBack.
export async function isAlive() {
  if (ended) return false;
  const state = await askProgram();
  if (ended) return false;
  if (!state) end({ unasked: true });
  else if (unlocked !== undefined && state.locked) startOver();
  else hooks.onState.forEach((hook) => hook(state));
  return !ended;
}

// For a page that is being left, and has no time to ask.
export const answeredLately = () => Date.now() - answeredAt < 2 * POLL_MILLIS;

// The new page has only what the program has. A desk that has locked itself can save nothing.
async function reloadIfBack() {
  const state = await askProgram();
  if (!state) return;
  if (cutOff && !state.locked) {
    for (const hook of hooks.beforeReload) if ((await hook()) === false) return;
  }
  location.reload();
}

async function poll() {
  if (!ended) await isAlive();
  else await reloadIfBack();
  setTimeout(poll, POLL_MILLIS);
}
setTimeout(poll, POLL_MILLIS);
document.addEventListener("visibilitychange", () => { if (!document.hidden) isAlive(); });

export const hasEnded = () => ended;

// Only a hook of beforeReload may set isBack, since the program has then just proved itself.
export async function post(path, query, body, { isBack, ...options } = {}) {
  if (ended && !(isBack && cutOff)) throw new Error("ended");
  const response = await fetch(`${path}${path.includes("?") ? "&" : "?"}${new URLSearchParams(query)}`, { method: "POST", body, ...options });
  if (!response.ok) throw new Error(response.status);
  return response;
}

// Gives a fresh part what only this page knows: its ticks, what has been typed, and which letters were new when it was opened.
function carryOver(old, part) {
  const twinOf = ({ id }) => part.ownerDocument.getElementById(id);
  const ticked = new Set([...old.querySelectorAll(":checked")].map((box) => box.value));
  for (const box of part.querySelectorAll("[type=checkbox]")) box.checked = ticked.has(box.value);
  for (const field of old.querySelectorAll("input[id]:not([type])")) {
    const twin = twinOf(field);
    if (field.value === field.defaultValue || twin?.defaultValue !== field.defaultValue) continue;
    twin.value = field.value;
    twin.closest("details")?.setAttribute("open", "");
  }
  for (const mark of old.querySelectorAll("[data-lasting]")) {
    const twin = twinOf(mark.parentElement);
    if (twin && !twin.querySelector("[data-lasting]")) twin.append(" ", mark.cloneNode(true));
  }
}

// Replaces the parts of this page that match a selector with those of another copy, and keeps the focus.
// Returns false if the copy is another page, which lacks those parts.
export async function update(response, selector = "[data-live]") {
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  const focused = document.activeElement?.id;
  const parts = [...document.querySelectorAll(selector)];
  const isSamePage = parts.some(({ id }) => fresh.getElementById(id));
  for (const old of parts) {
    const part = fresh.getElementById(old.id);
    if (!part) continue;
    carryOver(old, part);
    if (part.outerHTML !== old.outerHTML) old.replaceWith(part);
  }
  if (focused) byId(focused)?.focus({ preventScroll: true });
  return isSamePage;
}

export function showProblem({ what, hint, about = "" }, { focus = true } = {}) {
  const box = byId("problem");
  if (!box) return;
  box.querySelector("strong").textContent = what;
  box.lastElementChild.textContent = hint;
  box.dataset.about = about;
  box.hidden = false;
  if (focus) box.focus();
}

// Takes keyboards and screen readers to the outcome of what was just done.
const focusOutcome = () => document.querySelector("#problem:not([hidden]), #receipt")?.focus();
focusOutcome();

// A click can put another button under the pointer, as the next row or on the next page. A repeated click must not press that
// one, so it is ignored until the pointer has moved or the page has been still for a while. Browsers guard their own dialogs so.
let changedAt = performance.now();
// A window's name outlasts its page, and is not stored as a cookie would be.
let lastSpot = window.name.split(",").map(Number);
let lastButton;
new MutationObserver((changes) => {
  const movesButtons = ({ type, addedNodes, removedNodes }) => type === "attributes" || [...addedNodes, ...removedNodes].some((node) => node instanceof Element);
  if (changes.some(movesButtons)) changedAt = performance.now();
}).observe(document.body, { subtree: true, childList: true, attributeFilter: ["hidden", "open"] });
addEventListener("click", (event) => {
  if (event.detail === 0) return; // By keyboard.
  const button = event.target.closest("button");
  const moved = Math.hypot(event.clientX - lastSpot[0], event.clientY - lastSpot[1]);
  const same = button === lastButton || (button?.id && button.id === lastButton?.id);
  if (button && !same && moved < SAME_SPOT_PIXELS && performance.now() - changedAt < SETTLE_MILLIS) {
    event.preventDefault();
    event.stopPropagation();
    changedAt = performance.now();
  } else {
    lastButton = button;
    lastSpot = [event.clientX, event.clientY];
    window.name = lastSpot.join();
  }
}, { capture: true });

let busy = false;
let checked = false;

// A button marked data-in-place does not leave the page, which would lose the files that have been picked in it.
async function submit(form, submitter) {
  if (!(await isAlive())) return;
  for (const hook of hooks.beforeSubmit) if ((await hook(submitter)) === false) return;
  if (form.id === "leave") otherTabs.postMessage(submitter.id);
  // The page comes again in that language, with what has been typed.
  if (submitter?.name === "language") {
    for (const { name, value } of document.querySelectorAll("textarea#invitation, input#phrase")) {
      form.append(Object.assign(document.createElement("input"), { type: "hidden", name, value }));
    }
  }
  if (submitter?.dataset.inPlace !== undefined) {
    const path = submitter.getAttribute("formaction") ?? form.getAttribute("action");
    await update(await post(path, {}, new URLSearchParams(new FormData(form, submitter))));
    document.querySelector("#problem:not([hidden])")?.focus();
    return;
  }
  checked = true;
  form.requestSubmit(submitter);
  checked = false;
  if (form.id === "leave") document.querySelector("main").replaceChildren();
  await new Promise(() => {}); // Busy until the next page comes.
}

// Some steps take many seconds. Say so, and let a second press do nothing. Lock and Quit always work.
document.addEventListener("submit", async (event) => {
  if (event.defaultPrevented || checked) return;
  event.preventDefault();
  const { target: form, submitter } = event;
  if (submitter?.getAttribute("formmethod") === "dialog") return; // See default-button.mustache.
  if (busy && form.id !== "leave") return;
  busy = true;
  const notice = byId("busy");
  if (form.dataset.busy && notice) {
    notice.textContent = form.dataset.busy;
    (submitter.closest("[data-live]") ?? submitter.closest(".row") ?? submitter).after(notice);
  }
  try {
    await submit(form, submitter);
  } finally {
    busy = false;
    if (notice) notice.textContent = "";
  }
});
