/** @import { Line } from "./connection.js" */
/** @import { Session } from "./session.js" */
/** A message that has arrived. docs/application-socket.md explains its fields. */
export class Message {
    /** @param {Line} event @param {Session} session */
    constructor(event: Line, session: Session);
    /** @type {Uint8Array} */ data: Uint8Array;
    /** @type {string} */ sender: string;
    /** @type {string} */ stream: string;
    /** @type {string} With `seq`, a stored message's lasting name. */
    streamId: string;
    /** @type {number} */ seq: number;
    /** @type {number} When to acknowledge it by, in Unix milliseconds. A mailbox's messages have for ever. */
    deadline: number;
    /** Whether a mailbox may have shown it before. */
    again: boolean;
    /** Whether earlier messages of its stream are missing. */
    gap: boolean;
    /** @type {string | undefined} */ answers: string | undefined;
    /** @type {string | undefined} */ replyTo: string | undefined;
    /** @type {string | undefined} */ reader: string | undefined;
    /** Its data as UTF-8. Bytes that are not become U+FFFD. */
    get text(): string;
    /** Says that you have this and every earlier message of its stream. Await it to know that this has counted. */
    ack(): Promise<unknown>;
    /**
     * Answers on its stream, or through its sender's drop.
     * @param {Uint8Array | string} data
     */
    reply(data: Uint8Array | string): Promise<import("./letter.js").Receipt>;
    #private;
}
import type { Line } from "./connection.js";
import type { Session } from "./session.js";
