/** Numbers the messages to one peer across their streams, so that a mailbox shows no failed one after a later one. */
export class Series {
    beginStream(): void;
    onWritten(): void;
    /** @param {number} seq */
    onDelivered(seq: number): void;
    toJSON(): number[];
    #private;
}
