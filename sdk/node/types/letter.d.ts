/** @param {Uint8Array | string} data */
export function toBytes(data: Uint8Array | string): Buffer<ArrayBufferLike>;
export function tooLarge(): Failed;
/** @import { Line } from "./connection.js" */
/**
 * @typedef {object} Receipt
 * @property {"acknowledged" | "stored" | "held"} kind by the application, on two hosts, or on a mailbox's one disk
 * @property {Date} [until] for a drop, how long the message waits to be read
 */
export const MAX_DATA: number;
export const BYTES_PER_MESSAGE: 256;
/** An outgoing message. If it fails before it is written, it is never sent. */
export class Letter {
    /** @param {Uint8Array | string} data @param {Line} fields */
    constructor(data: Uint8Array | string, fields: Line);
    isDone: boolean;
    fields: Line;
    size: number;
    base64: string;
    /** @type {Promise<Receipt>} */
    receipt: Promise<Receipt>;
    /** @param {Error} error */
    fail(error: Error): void;
    /** @param {Line} outcome */
    settle(outcome: Line): void;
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
import { Failed } from "./errors.js";
import type { Line } from "./connection.js";
