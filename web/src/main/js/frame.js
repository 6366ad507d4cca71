// Runs in each page's frame. It starts the scripts that the page names, and hands its forms and links to the window.

const { scripts, navigate, save } = frameElement.browser;

const SAVE_AGAIN_MILLIS = 10_000;

const SCRIPTS = {
  "page.js": () => import("pages/page.js"),
  "composer.js": () => import("pages/composer.js"),
  "source.js": () => import("pages/source.js"),
};

// These listen on the window, and so come after the page's own listeners.
addEventListener("submit", (event) => {
  if (event.defaultPrevented) return;
  event.preventDefault();
  const { target: form, submitter } = event;
  const action = submitter?.getAttribute("formaction") ?? form.getAttribute("action");
  navigate(action, { method: "POST", body: new URLSearchParams(new FormData(form, submitter)) });
});

addEventListener("click", (event) => {
  const link = event.target.closest("a[href]");
  if (!link || event.defaultPrevented) return;
  event.preventDefault();
  if (link.hasAttribute("download")) saveOnce(link);
  else navigate(link.getAttribute("href"));
});

// A phone may show nothing of a download, and each tap would leave another copy on it.
async function saveOnce(link) {
  if (link.ariaDisabled) return;
  link.ariaDisabled = "true";
  const status = link.parentElement.querySelector("[role=status]");
  status.textContent = status.dataset.saving;
  const isSaved = await save(link.getAttribute("href")).catch(() => false);
  status.textContent = isSaved ? status.dataset.saved : "";
  setTimeout(() => { link.ariaDisabled = null; }, isSaved ? SAVE_AGAIN_MILLIS : 0);
}

(async () => {
  for (const name of scripts) await SCRIPTS[name]();
  if (document.getElementById("scan")) await import("./scan.js");
})();
