/**
 * White space and capitals do not make another address.
 * @param {string} to
 */
export function peerOf(to: string): string;
/** @param {string} peer */
export function isDrop(peer: string): boolean;
/**
 * Takes each letter to its one outcome, in the order of its lane. While the router is away, new ones wait.
 *
 * It never sends again what may have arrived: only the program can judge whether a mailbox still knows the key.
 */
export class Outbox {
    /** @param {Letter} letter */
    send(letter: Letter): void;
    /**
     * On a stream of its own, which `close` or `linger` must follow.
     * @param {string} label @param {Letter} letter
     */
    ask(label: string, letter: Letter): void;
    /**
     * Once a stored stream has ended, or with `anew`, its answers take another. So does a live one of our own.
     * @param {string} stream @param {string} peer @param {Letter} letter
     * @param {{isStored: boolean, isResponse: boolean, anew: boolean}} how
     */
    reply(stream: string, peer: string, letter: Letter, { isStored, isResponse, anew }: {
        isStored: boolean;
        isResponse: boolean;
        anew: boolean;
    }): void;
    /** @param {string} label */
    close(label: string): void;
    /** @param {string} label */
    linger(label: string): void;
    /** @param {Connection} connection @param {number} window */
    onConnected(connection: Connection, window: number): void;
    /** @param {boolean} forGood */
    onDisconnected(forGood: boolean): void;
    /** @param {Line} event */
    onOutcome(event: Line): void;
    /** @param {Line} event */
    onClosed(event: Line): void;
    #private;
}
import type { Letter } from "./letter.js";
import type { Connection } from "./connection.js";
import type { Line } from "./connection.js";
