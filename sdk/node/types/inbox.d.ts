/** @import { Line } from "./connection.js" */
/** @import { HollowmereError } from "./errors.js" */
/** @import { Session } from "./session.js" */
/**
 * A message, with what only the library needs of it. `sentAt` is by `performance.now`.
 * @typedef {{message: Message, session: Session, size: number, sentAt: number}} Arrival
 */
export const CREDIT: number;
/**
 * The messages that the program has not taken. It passes none whose time is up, or whose connection has ended.
 *
 * An ack covers all earlier messages of its stream. So while the library has one in hand, for a handler or for a
 * request, its stream is *lent*, and nobody else is given the later ones.
 */
export class Inbox {
    /** @param {Session} session the first */
    constructor(session: Session);
    isClosed: boolean;
    session: Session;
    /**
     * Its `open` must be the next request, and gives the first credit.
     * @param {Session} session
     */
    begin(session: Session): void;
    /** @param {HollowmereError | undefined} error */
    close(error: HollowmereError | undefined): void;
    /** Throws if an error has closed it. */
    staysOpen(): boolean;
    /** @returns {Promise<void>} */
    news(): Promise<void>;
    wake(): void;
    /** @param {Line} event @returns {Arrival} */
    receive(event: Line): Arrival;
    /** @param {Arrival} arrival */
    add(arrival: Arrival): void;
    take(): Message | undefined;
    /** @param {string} streamId */
    lend(streamId: string): boolean;
    /** Lends the stream of the next message, which is also the first that `takeLent` gives. */
    lendNext(): Message | undefined;
    /** @param {string} streamId */
    hasLent(streamId: string): boolean;
    /** @param {string} streamId */
    takeLent(streamId: string): Arrival | undefined;
    /** @param {string} streamId */
    giveBack(streamId: string): void;
    /**
     * What a reader waits for may be behind mail that nobody can take yet, so a mailbox is read further ahead.
     * @param {unknown} reader @param {boolean} isStarved
     */
    setStarved(reader: unknown, isStarved: boolean): undefined;
    giveCredit(): void;
    #private;
}
/**
 * A message, with what only the library needs of it. `sentAt` is by `performance.now`.
 */
export type Arrival = {
    message: Message;
    session: Session;
    size: number;
    sentAt: number;
};
import type { Session } from "./session.js";
import type { HollowmereError } from "./errors.js";
import type { Line } from "./connection.js";
import { Message } from "./message.js";
