// Send and receive messages through a Hollowmere router. docs/guides/python-and-node.md is the guide.

export { Destination, open } from "./destination.js";
export { Failed, HollowmereError } from "./errors.js";
export { Message } from "./message.js";

/** @typedef {import("./letter.js").Receipt} Receipt */
