/**
 * First in, first out. An array's `shift` takes time in proportion to its length.
 * @template T
 */
export class Queue<T> {
    get length(): number;
    /** @param {T} item */
    add(item: T): void;
    peek(): T | undefined;
    take(): T | undefined;
    /** @param {T[]} items they come next, in this order */
    putBack(items: T[]): void;
    /** @returns {T[]} */
    toArray(): T[];
    takeAll(): T[];
    #private;
}
