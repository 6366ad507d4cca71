// Starts the worker, and makes it look like a web server. Its other half is TabExchange.java.

import { startJava } from "./workers.js";

export function startServer(settings, onFailure) {
  const waiting = new Map();
  const java = startJava(settings, {
    onMessage: (answer) => waiting.get(answer.id)?.(answer),
    onFailure() {
      stop();
      onFailure();
    },
  });
  let lastId = 0;
  let stopped = false;

  function stop() {
    stopped = true;
    java.stop();
    waiting.forEach((answer) => answer({}));
  }

  // As fetch, but it follows redirects only to pages of its own.
  async function request(address, { method = "GET", body, signal } = {}) {
    const [, path, query] = /^(?:\.\/)?([^?#]*)\??([^#]*)/.exec(address);
    const isForm = body?.constructor.name === "URLSearchParams"; // It may be from a frame, which has classes of its own.
    const headers = { "accept-language": navigator.languages.join(), "content-type": isForm ? "application/x-www-form-urlencoded" : "" };
    const id = ++lastId;
    const answer = stopped ? {} : await new Promise((resolve) => {
      waiting.set(id, resolve);
      signal?.addEventListener("abort", () => resolve({}));
      java.post({ id, method, path, query, headers, body: new Blob([isForm ? body.toString() : body ?? ""]) });
    });
    waiting.delete(id);
    if (!answer.status) throw new TypeError("no answer");
    if (answer.status === 303) return request(answer.headers.Location);
    return answer.json ? Response.json(answer.json) : new Response(answer.body, answer);
  }

  return { request, stop };
}
