/** @import { Line } from "./connection.js" */
/** @import { HollowmereError } from "./errors.js" */
/** @import { Turn } from "./heap.js" */
/** @import { Session } from "./session.js" */
/**
 * A message, with what only the library needs of it. `number` counts arrivals, and `sentAt` is by `performance.now`.
 * `series` is the same for the streams of a mailbox that continue each other: a peer's sends, or its answers to one stream.
 * @typedef {{message: Message, session: Session, number: number, size: number, sentAt: number, series?: string}} Arrival
 */
export const CREDIT: number;
/**
 * The messages that the program has not taken. It passes none whose time is up, or whose connection has ended.
 *
 * An ack covers all earlier messages of its stream. So every message passes through its stream's queue, which only
 * `#takeFirst` empties. While the library has one in hand, for a handler or for a request, its stream is *lent*, and
 * nobody else is given the later ones.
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
    /** @param {Arrival} arrival @param {boolean} isAwaited */
    add(arrival: Arrival, isAwaited: boolean): void;
    /** For the program, which acknowledges it itself. */
    take(): Message | undefined;
    /** Lends the stream of the next message, which is also the first that `takeLent` gives. */
    lendNext(): Arrival | undefined;
    /**
     * Takes the stream's first message, and lends the stream, unless it is lent already.
     * @param {string} streamId
     */
    lendFirst(streamId: string): Arrival | undefined;
    /** @param {string} question */
    streamsAnswering(question: string): string[];
    /**
     * The place of the stream's first unread message in the order of arrival. Infinite if it has none.
     * @param {string} streamId
     */
    firstNumber(streamId: string): number;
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
 * A message, with what only the library needs of it. `number` counts arrivals, and `sentAt` is by `performance.now`.
 * `series` is the same for the streams of a mailbox that continue each other: a peer's sends, or its answers to one stream.
 */
export type Arrival = {
    message: Message;
    session: Session;
    number: number;
    size: number;
    sentAt: number;
    series?: string;
};
import type { Session } from "./session.js";
import type { HollowmereError } from "./errors.js";
import type { Line } from "./connection.js";
import { Message } from "./message.js";
