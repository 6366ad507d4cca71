/** Bytes held, for each peer and in all. */
export class Tally {
  total = 0;
  /** @type {Map<string, number>} */ #byPeer = new Map();

  /** @param {string} peer */
  of(peer) {
    return this.#byPeer.get(peer) ?? 0;
  }

  /** @param {string} peer @param {number} size */
  add(peer, size) {
    this.total += size;
    const held = this.of(peer) + size;
    if (held === 0) this.#byPeer.delete(peer);
    else this.#byPeer.set(peer, held);
  }
}
