// A source's first page, the wait before the call, and a conversation. See SourcePages.java.

import { byId, hooks, isAlive, post, showProblem, startOver } from "./page.js";

let called = false;
let lostFile = "";

function onWaiting({ activity }) {
  // After a failure, the next try is the source's to make.
  if (activity || called || !byId("problem").hidden) return;
  called = true;
  byId("call").click();
}

function onConversation(state) {
  // Another tab has changed the phrase, so a message from this one would go out under the wrong one.
  if (state.conversation !== byId("message").dataset.conversation) return startOver();
  for (const id of state.deleted) byId(`reply-${id}`)?.closest("article").remove();
  if (state.lostFile && state.lostFile !== lostFile && !byId("replies").textContent.includes(state.lostFile)) {
    showProblem({ what: state.lostFile, hint: "" });
  }
  lostFile = state.lostFile;
}

// A page that is loaded again must not come without the bridges. One at a time, so that the last change stands.
let keeping = Promise.resolve();
byId("bridges")?.addEventListener("input", ({ target }) => {
  keeping = keeping.then(async () => {
    const shown = byId("bridges-shown");
    const bridges = target.value;
    if (bridges === shown.value || !(await isAlive())) return;
    await post("bridges", {}, new URLSearchParams({ bridges, "bridges-shown": shown.value }));
    shown.value = bridges;
  }).catch(() => {});
});
hooks.beforeSubmit.push(() => keeping);

hooks.onState.push((state) => {
  const activity = byId("activity");
  if (!activity) return;
  activity.textContent = state.activity ?? "";
  if (byId("call")) onWaiting(state);
  else onConversation(state);
});
