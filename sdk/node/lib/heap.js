/**
 * A binary heap of streams, with the one whose message arrived first on top.
 * @typedef {{number: number, streamId: string, series?: string}} Turn
 */
export class Heap {
  /** @type {Turn[]} */ #turns = [];

  get length() {
    return this.#turns.length;
  }

  /** @param {Turn} turn */
  add(turn) {
    const turns = this.#turns;
    let at = turns.length;
    for (let parent; at > 0 && turns[(parent = (at - 1) >> 1)].number > turn.number; at = parent) turns[at] = turns[parent];
    turns[at] = turn;
  }

  /** @returns {Turn | undefined} */
  peek() {
    return this.#turns[0];
  }

  take() {
    const turns = this.#turns;
    const first = this.peek();
    const last = turns.pop();
    if (!last || turns.length === 0) return first;
    let at = 0;
    for (let child; (child = 2 * at + 1) < turns.length; at = child) {
      if (child + 1 < turns.length && turns[child + 1].number < turns[child].number) child++;
      if (last.number <= turns[child].number) break;
      turns[at] = turns[child];
    }
    turns[at] = last;
    return first;
  }

  /** In no order. */
  takeAll() {
    return this.#turns.splice(0);
  }
}
