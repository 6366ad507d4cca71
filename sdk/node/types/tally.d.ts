/** Bytes held, for each peer and in all. */
export class Tally {
    total: number;
    /** @param {string} peer */
    of(peer: string): number;
    /** @param {string} peer @param {number} size */
    add(peer: string, size: number): void;
    #private;
}
