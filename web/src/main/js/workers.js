// Starts the worker that runs Java, and those that compute Argon2id for it. Its other half is worker.js.
// Only a window starts workers: in Firefox, a worker that starts several at once may hang for good.

import workerSource from "worker-source";

// A WebAssembly memory never shrinks, so a hasher that has used more than this is ended.
const MAX_KEPT_MIB = 16;

let url;

export function startJava(settings, { onMessage, onFailure }) {
  url ??= URL.createObjectURL(new Blob([workerSource], { type: "text/javascript" }));
  const java = new Worker(url);
  const hashers = new Set();
  const idle = [];

  function hash({ number, ...job }) {
    const hasher = idle.pop() ?? new Worker(url, { name: "argon2id" });
    hashers.add(hasher);
    hasher.onmessage = hasher.onerror = ({ data }) => {
      if (data && job.mib <= MAX_KEPT_MIB) idle.push(hasher);
      else {
        hasher.terminate();
        hashers.delete(hasher);
      }
      java.postMessage({ hashed: { number, hash: data } });
    };
    hasher.postMessage(job);
  }

  java.onmessage = ({ data }) => (data.toHash ? hash(data.toHash) : onMessage(data));
  java.onerror = onFailure;
  java.postMessage(settings);
  return {
    post: (message) => java.postMessage(message),
    stop() {
      java.onmessage = null;
      for (const worker of [java, ...hashers]) worker.terminate();
    },
  };
}
