/** Acknowledges and answers the messages of one connection. No ack of its passes a message that was dropped. */
export class Session {
    /** @param {Connection} connection @param {Outbox} outbox @param {boolean} isMailbox */
    constructor(connection: Connection, outbox: Outbox, isMailbox: boolean);
    connection: Connection;
    isMailbox: boolean;
    /** @param {Message} message */
    admits({ streamId, seq, deadline }: Message): boolean;
    /**
     * The rest of the stream goes with that message, since an ack covers all earlier ones.
     * @param {string} streamId @param {number} seq
     */
    drop(streamId: string, seq: number): void;
    /** @param {Message} message @returns {Promise<unknown>} */
    ack({ streamId, seq }: Message): Promise<unknown>;
    /**
     * For a message that nobody waits on. One ack then covers all of its stream from this turn of the loop.
     * @param {string} streamId @param {number} seq
     */
    ackSoon(streamId: string, seq: number): void;
    writeAcks(): void;
    /**
     * @param {string} stream @param {string} peer @param {Uint8Array | string} data
     * @param {{isResponse: boolean, anew: boolean}} how
     */
    reply(stream: string, peer: string, data: Uint8Array | string, how: {
        isResponse: boolean;
        anew: boolean;
    }): Promise<import("./letter.js").Receipt>;
    #private;
}
import type { Connection } from "./connection.js";
import type { Message } from "./message.js";
import type { Outbox } from "./outbox.js";
