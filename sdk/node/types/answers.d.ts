/**
 * Sends what handlers return, and acknowledges their messages: a stored one only once its answer has a receipt.
 *
 * No failure proves that an asker has gone, so only age erases a question unanswered. An answer that keeps failing is
 * *parked*: it is tried ever more rarely, and no longer counts against the handlers' room.
 */
export class Answers {
    /** @param {() => void} onRoom */
    constructor(onRoom: () => void);
    hasRoom(): boolean;
    /** @param {string} asker */
    hasRoomFor(asker: string): boolean;
    /** @param {Arrival} arrival @param {Answer} answer */
    give(arrival: Arrival, answer: Answer): void;
    /** The next connection is shown their questions again. */
    onDisconnected(): void;
    #private;
}
export type Answer = Uint8Array | string | null | undefined | void;
/**
 * Its `content` is gone once it has a receipt, or if there is no answer.
 */
export type Owed = {
    seq: number;
    sentAt: number;
    size: number;
    content: Uint8Array | undefined;
};
import type { Arrival } from "./inbox.js";
