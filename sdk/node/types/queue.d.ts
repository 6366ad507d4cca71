/**
 * First in, first out. An array's `shift` takes time in proportion to its length.
 * @template T
 */
export class Queue<T> {
    /** @param {T} item */
    add(item: T): void;
    peek(): T | undefined;
    take(): T | undefined;
    #private;
}
