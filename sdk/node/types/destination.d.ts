/**
 * Opens an address at the router whose data directory is `data`, and resolves once it works.
 *
 * The same `name` gives the same address each time. With none it is a throwaway, which can only begin conversations.
 * A mailbox takes messages while you are away. A new one needs `hosts`, which is a token, or `oneCopy`.
 *
 * @param {string} data
 * @param {string} [name]
 * @param {{publish?: boolean, mailbox?: boolean, hosts?: string, oneCopy?: boolean, slot?: number}} [options]
 */
export function open(data: string, name?: string, { publish, mailbox, hosts, oneCopy, slot }?: {
    publish?: boolean;
    mailbox?: boolean;
    hosts?: string;
    oneCopy?: boolean;
    slot?: number;
}): Promise<Destination>;
/** An address of yours. `for await` gives its messages. If the router restarts, it is opened again. */
export class Destination {
    /** @param {string} data @param {Line} opening */
    static open(data: string, opening: Line): Promise<Destination>;
    /** @private @param {string} data @param {Line} opening */
    private constructor();
    address: string;
    /** @type {string | undefined} Where a mailbox with hosts takes mail while its router is off. */
    drop: string | undefined;
    /** @type {number | undefined} The Unix milliseconds before which a mailbox may have lost mail. */
    unbrokenSince: number | undefined;
    /**
     * Sends up to 1 MiB to an address or a drop. Resolves to its receipt, or rejects with `Failed`.
     *
     * Messages to one peer arrive in the order of these calls. A mailbox keeps only one of those with the same `key`.
     *
     * @param {string} to @param {Uint8Array | string} data @param {{key?: string}} [options] @returns {Promise<Receipt>}
     */
    send(to: string, data: Uint8Array | string, { key }?: {
        key?: string;
    }): Promise<Receipt>;
    /**
     * Sends a message on a stream of its own, and resolves to the first answer, which it acknowledges.
     * `timeout` is in milliseconds, and may be Infinity.
     *
     * @param {string} to @param {Uint8Array | string} data @param {{key?: string, timeout?: number}} [options]
     * @returns {Promise<Message>}
     */
    request(to: string, data: Uint8Array | string, { key, timeout }?: {
        key?: string;
        timeout?: number;
    }): Promise<Message>;
    /**
     * Answers each message with what `handler` returns, unless that is nothing, and acknowledges it. Until closed.
     * @param {Handler} handler
     */
    onRequest(handler: Handler): Promise<void>;
    /**
     * Any other request of the application socket, such as `status`, `ping` or `wake`.
     * @param {string} op @param {Line} [fields]
     */
    call(op: string, fields?: Line): Promise<Line>;
    /** The address goes offline, unless it is a mailbox. Messages that have no outcome yet fail. */
    close(): Promise<void>;
    [Symbol.asyncIterator](): AsyncGenerator<Message, void, unknown>;
    #private;
}
import type { Receipt } from "./letter.js";
import type { Message } from "./message.js";
import type { Handler } from "./responder.js";
import type { Line } from "./connection.js";
