export { Message } from "./message.js";
export type Receipt = import("./letter.js").Receipt;
export { Destination, open } from "./destination.js";
export { Failed, HollowmereError } from "./errors.js";
