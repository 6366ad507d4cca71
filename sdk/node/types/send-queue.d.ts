/** @import { Letter } from "./letter.js" */
/** @import { Series } from "./series.js" */
/** Letters that must arrive in order. They take one stream after another, and never two at once. */
export class Lane {
    /** @param {string} name @param {string} peer @param {string} label of its present stream */
    constructor(name: string, peer: string, label: string);
    /** @type {string | undefined} The stored stream that it answers. */ answers: string | undefined;
    isResponse: boolean;
    /** @type {Series | undefined} Only for sends. */ series: Series | undefined;
    /** @type {Letter[]} Refused by a stored stream that had ended before them. */ returned: Letter[];
    /** @type {Queue<Letter>} */ waiting: Queue<Letter>;
    /** Letters that are written, and neither accepted nor refused. */ unanswered: number;
    /** Letters that are written, and have no outcome. */ unsettled: number;
    /** Its stream has accepted a letter. */ isOpen: boolean;
    /** Its stream takes no more. */ hasEnded: boolean;
    isClosing: boolean;
    isQueued: boolean;
    name: string;
    peer: string;
    label: string;
    /** It has the label of the stored stream that it answers, which may have ended. */
    get isUntried(): boolean;
    get isReady(): boolean;
}
/**
 * Shares the router's window for unanswered sends among peers, by Choudhury and Hahne's dynamic thresholds.
 *
 * The router reads nothing behind a send that exceeds the window, not even the acks that a peer waits for.
 */
export class SendQueue {
    /** @param {(lane: Lane) => void} writeNext */
    constructor(writeNext: (lane: Lane) => void);
    /** @param {number} size */
    setWindow(size: number): void;
    /**
     * The lane has letters waiting.
     * @param {Lane} lane
     */
    offer(lane: Lane): void;
    /** @param {Lane} lane @param {Letter} letter */
    onWritten(lane: Lane, letter: Letter): void;
    /** @param {Lane} lane @param {Letter} letter */
    onAnswered(lane: Lane, letter: Letter): void;
    clear(): void;
    #private;
}
import type { Series } from "./series.js";
import type { Letter } from "./letter.js";
import { Queue } from "./queue.js";
