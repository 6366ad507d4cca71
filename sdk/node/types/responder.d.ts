/** @param {Message} message */
export function acknowledge(message: Message): void;
/** Runs a handler for each message of one connection: those of one stream in turn, and streams side by side. */
export class Responder {
    /** @param {Handler} handler @param {Inbox} inbox */
    constructor(handler: Handler, inbox: Inbox);
    inbox: Inbox;
    /**
     * Returns a promise if the next message must wait for room.
     * @param {Message} message @returns {Promise<void> | undefined}
     */
    add(message: Message): Promise<void> | undefined;
    #private;
}
export type Answer = Uint8Array | string | null | undefined | void;
export type Handler = (message: Message) => Answer | Promise<Answer>;
import type { Message } from "./message.js";
import type { Inbox } from "./inbox.js";
