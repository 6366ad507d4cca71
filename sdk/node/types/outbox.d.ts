export function newLabel(): `${string}-${string}-${string}-${string}-${string}`;
/** @import { Connection, Line } from "./connection.js" */
/**
 * @typedef {object} Receipt
 * @property {"acknowledged" | "stored" | "held"} kind by the application, on two hosts, or on a mailbox's one disk
 * @property {Date} [until] for a drop, how long the message waits to be read
 */
/**
 * @typedef {object} Letter
 * @property {Line} request
 * @property {number} size
 * @property {(receipt: Receipt) => void} resolve
 * @property {(error: Failed) => void} reject
 */
export const BYTES_PER_MESSAGE: 256;
/** Takes each message to its one outcome. While the router is away, new ones wait for it. */
export class Outbox {
    /**
     * Messages to one peer share a stream, and so arrive in order, until it ends.
     * @param {string} to
     */
    labelFor(to: string): string;
    /**
     * A request whose `data` is deleted while it waits is never sent.
     * @param {Line} request @param {Uint8Array | string} data @returns {Promise<Receipt>}
     */
    send(request: Line, data: Uint8Array | string): Promise<Receipt>;
    /** @param {Connection} connection */
    onConnected(connection: Connection): void;
    /** @param {boolean} forGood */
    onDisconnected(forGood: boolean): void;
    /** @param {Line} event */
    onEvent(event: Line): void;
    #private;
}
export type Receipt = {
    /**
     * by the application, on two hosts, or on a mailbox's one disk
     */
    kind: "acknowledged" | "stored" | "held";
    /**
     * for a drop, how long the message waits to be read
     */
    until?: Date | undefined;
};
export type Letter = {
    request: Line;
    size: number;
    resolve: (receipt: Receipt) => void;
    reject: (error: Failed) => void;
};
import type { Line } from "./connection.js";
import type { Connection } from "./connection.js";
import { Failed } from "./errors.js";
