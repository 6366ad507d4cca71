/**
 * Runs a handler for each message: those of one stream in turn, and streams side by side. Senders take turns.
 *
 * A mailbox may hold one sender's messages on several streams, of which each continues the last. So there, one
 * sender's begin in the order of their arrival. A live sender's next stream begins only when the last is settled.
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
