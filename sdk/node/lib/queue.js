/**
 * First in, first out. An array's `shift` takes time in proportion to its length.
 * @template T
 */
export class Queue {
  /** @type {T[]} */ #front = [];
  /** @type {T[]} */ #back = [];

  get length() {
    return this.#front.length + this.#back.length;
  }

  /** @param {T} item */
  add(item) {
    this.#back.push(item);
  }

  peek() {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.reverse(), this.#front];
    return this.#front.at(-1);
  }

  take() {
    this.peek();
    return this.#front.pop();
  }

  /** @param {T[]} items they come next, in this order */
  putBack(items) {
    for (let i = items.length - 1; i >= 0; i--) this.#front.push(items[i]);
  }

  /** @returns {T[]} */
  toArray() {
    return this.#front.slice().reverse().concat(this.#back);
  }

  takeAll() {
    const all = this.toArray();
    [this.#front, this.#back] = [[], []];
    return all;
  }
}
