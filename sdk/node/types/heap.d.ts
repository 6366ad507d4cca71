/**
 * A binary heap of streams, with the one whose message arrived first on top.
 * @typedef {{number: number, streamId: string, series?: string}} Turn
 */
export class Heap {
    get length(): number;
    /** @param {Turn} turn */
    add(turn: Turn): void;
    /** @returns {Turn | undefined} */
    peek(): Turn | undefined;
    take(): Turn | undefined;
    /** In no order. */
    takeAll(): Turn[];
    #private;
}
/**
 * A binary heap of streams, with the one whose message arrived first on top.
 */
export type Turn = {
    number: number;
    streamId: string;
    series?: string;
};
