/** @import { Connection, Line } from "./connection.js" */
/** @import { Outbox, Receipt } from "./outbox.js" */
export const CREDIT: number;
/** The messages of one connection that the application has not taken. It passes none whose time is up. */
export class Inbox {
    /** @param {Connection} connection @param {Outbox} outbox @param {boolean} isMailbox */
    constructor(connection: Connection, outbox: Outbox, isMailbox: boolean);
    connection: Connection;
    /** @param {Line} event */
    receive(event: Line): Message;
    /** @param {Message} message */
    add(message: Message): void;
    take(): Message | undefined;
    /** @param {Message} message */
    admits(message: Message): boolean;
    /**
     * The rest of its stream goes with it, since an ack covers all earlier messages.
     * @param {Message} message
     */
    drop(message: Message): void;
    /**
     * An answer may be behind mail that nobody takes, so a mailbox is read further ahead for it.
     * @param {boolean} awaitsAnswer
     */
    giveCredit(awaitsAnswer: boolean): void;
    /** @param {Message} message @returns {Promise<unknown>} */
    ack(message: Message): Promise<unknown>;
    /** @param {Message} message @param {Uint8Array | string} data @returns {Promise<Receipt>} */
    reply(message: Message, data: Uint8Array | string, anew?: boolean): Promise<Receipt>;
    #private;
}
import type { Connection } from "./connection.js";
import type { Line } from "./connection.js";
import { Message } from "./message.js";
import type { Receipt } from "./outbox.js";
import type { Outbox } from "./outbox.js";
