// The window is a small browser for the pages that the worker serves. Each is shown in a new frame, so that the scripts
// of `hollowmere tip` run as they do there. It holds no key, and decides nothing.

import frameSource from "frame-source";
import style from "style";
import { startServer } from "./server.js";

// For the router to tell its peers that it is leaving.
const FAREWELL_MILLIS = 3000;
const SAVE_MILLIS = 60_000;

let server;
let frame;
let latest = 0;
let wakeLock;

const inFrame = (selector) => frame?.contentDocument?.querySelector(selector);

function showNotice(id) {
  for (const notice of document.querySelectorAll("body > main")) notice.hidden = notice.id !== id;
}

function show(html) {
  const page = new DOMParser().parseFromString(html, "text/html");
  const make = (tag, properties) => Object.assign(page.createElement(tag), properties);
  const scripts = [...page.querySelectorAll("script")].map((script) => script.getAttribute("src"));
  page.querySelectorAll("script, link, noscript").forEach((element) => element.remove());
  // A frame would take the address of the page's server as the base of its links. And Chromium tells Google of each
  // form that it shows, unless its action has /search/ in its path, and so has that of the form around its frame.
  page.head.append(make("base", { href: "about:/search/" }), make("style", { textContent: style }));
  page.body.append(make("script", { textContent: frameSource }));

  const next = document.createElement("iframe");
  next.name = frame?.contentWindow.name ?? ""; // page.js keeps the place of the last click there.
  next.title = document.title = page.title;
  next.browser = { scripts, request, navigate, save };
  next.srcdoc = `<!doctype html>${page.documentElement.outerHTML}`;
  next.onload = () => next.contentWindow.focus();
  document.documentElement.lang = page.documentElement.lang;
  document.querySelector("iframe")?.remove();
  frame = document.querySelector("form").appendChild(next);
  showNotice();
  // Only the page after Quit has no script.
  if (scripts.length === 0) setTimeout(server.stop, FAREWELL_MILLIS);
}

// A phone stops a tab when its screen locks, and so would never end a wait or a long upload.
// It waits for nothing, since a browser may take its time over a wake lock.
function keepAwakeIfBusy() {
  const busy = inFrame("#call, #progress:not([hidden])") && !document.hidden;
  if (busy) wakeLock ??= navigator.wakeLock?.request("screen").catch(() => {});
  else {
    wakeLock?.then((lock) => lock?.release());
    wakeLock = undefined;
  }
}

function request(address, options) {
  return server.request(address, options).finally(keepAwakeIfBusy);
}

async function navigate(address, options) {
  const number = ++latest;
  const html = await request(address, options).then((answer) => answer.text()).catch(() => undefined);
  if (number !== latest) return;
  if (html !== undefined) show(html);
  // After a request that failed, the pages still know where the source is.
  else if (address !== "./") await navigate("./");
  else if (!inFrame("#text")) fail();
}

// Says whether it has saved the file. One that breaks off is never saved, and the page says why.
async function save(address) {
  const answer = await request(address).catch(() => undefined);
  if (!answer?.ok) return false;
  const link = document.createElement("a");
  link.download = decodeURIComponent(answer.headers.get("Content-Disposition").split("''")[1]);
  link.href = URL.createObjectURL(await answer.blob());
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), SAVE_MILLIS);
  return true;
}

function fail() {
  frame?.remove();
  frame = undefined;
  showNotice("stopped");
}

// The fragment is never sent to the page's server. It is taken off the address, which a browser shows and shares.
function takeInvitation() {
  const fragment = location.hash.slice(1);
  if (fragment) history.replaceState(null, "", location.href.split("#")[0]);
  try {
    return decodeURIComponent(fragment);
  } catch {
    return fragment;
  }
}

function start() {
  if (typeof WebAssembly !== "object" || typeof OffscreenCanvas !== "function" || !Response.json || !("unicodeSets" in RegExp.prototype)) return;
  // Anyone on the way could have changed a page without TLS, and a site that frames it could cover it.
  if (!isSecureContext || top !== window) return showNotice("unsafe");
  showNotice("loading");
  const network = JSON.parse(document.getElementById("network").textContent);
  // A frame that is showing has its own way to say that the program has ended, and to keep what was typed.
  server = startServer({ ...network, invitation: takeInvitation() }, () => frame || fail());
  // Nothing outlasts the tab: neither the invitation from its link, nor a phrase, nor a file.
  addEventListener("beforeunload", (event) => { if (inFrame("#quit") && inFrame("textarea#invitation")?.value !== "") event.preventDefault(); });
  document.addEventListener("visibilitychange", keepAwakeIfBusy);
  addEventListener("pagehide", () => {
    server.stop();
    fail();
  });
  addEventListener("pageshow", (event) => { if (event.persisted) location.reload(); });
  // Another newsroom's link is another visit.
  addEventListener("hashchange", () => location.reload());
  navigate("./");
}

start();
