// The labels of the streams that the library opens. An answer names one, also after the program's restart.

import { createHash, randomBytes, randomUUID } from "node:crypto";

const ROUTERS = "in-";
const RESPONSE = "re-";
const KEYED = "key-";

/** A stream is a response if it belongs to a conversation that the peer began. */
export function newLabel(isResponse = false) {
  return (isResponse ? RESPONSE : "") + randomUUID();
}

/** @param {string} label */
export function isOurs(label) {
  return !label.startsWith(ROUTERS);
}

/**
 * Whether a message belongs to a conversation that we began.
 * @param {{answers?: unknown}} message
 */
export function beganHere({ answers }) {
  return answers !== undefined && ![ROUTERS, RESPONSE].some((prefix) => String(answers).startsWith(prefix));
}

/** @param {string} peer @param {string | undefined} key */
export function questionLabel(peer, key) {
  if (key === undefined) return newLabel();
  const digest = createHash("sha256").update(`${peer} ${key}`).digest("hex");
  return `${KEYED}${digest.slice(0, 24)}.${randomBytes(8).toString("hex")}`;
}

/**
 * That of our own stream, if the message is an answer.
 * @param {{answers?: string, stream: string}} message
 */
export function labelOf({ answers, stream }) {
  return answers ?? stream;
}

/**
 * The same for each repeat of a keyed question, since a mailbox shows and answers only the first.
 * @param {unknown} label
 */
export function questionOf(label) {
  const text = String(label);
  return text.startsWith(KEYED) ? text.split(".")[0] : undefined;
}
