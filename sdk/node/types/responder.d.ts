/**
 * Runs a handler for each message: those of one stream in turn, and streams side by side. Senders take turns.
 *
 * One sender's streams are taken by the arrival of their first message. Those of one series are served as one.
 */
export class Responder {
    /** @param {Inbox} inbox @param {Answers} answers */
    constructor(inbox: Inbox, answers: Answers);
    /** @param {Handler} handler */
    run(handler: Handler): Promise<void>;
    #private;
}
export type Handler = (message: Message) => Answer | Promise<Answer>;
import type { Inbox } from "./inbox.js";
import type { Answers } from "./answers.js";
import type { Message } from "./message.js";
import type { Answer } from "./answers.js";
