/**
 * The messages of one stream that the program has taken, and has not acknowledged. `finished` is the last behind them
 * that the library would acknowledge.
 * @typedef {{first: number, last: number, until: number, finished: number}} Held
 */
/**
 * Acknowledges and answers the messages of one connection.
 *
 * No ack passes a message that was dropped, and none of the library's own passes one that the program holds.
 */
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
    /** @param {Message} message */
    hold({ streamId, seq }: Message): void;
    /**
     * A live stream's acks of one turn of the loop are joined. A mailbox frees room sooner if each has its own.
     * @param {Message} message @returns {Promise<unknown>}
     */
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
/**
 * The messages of one stream that the program has taken, and has not acknowledged. `finished` is the last behind them
 * that the library would acknowledge.
 */
export type Held = {
    first: number;
    last: number;
    until: number;
    finished: number;
};
import type { Connection } from "./connection.js";
import type { Message } from "./message.js";
import type { Outbox } from "./outbox.js";
