import { randomInt } from "node:crypto";

/** Numbers the messages to one peer across their streams, so that a mailbox shows no failed one after a later one. */
export class Series {
  #id = randomInt(2 ** 48 - 1);
  /** It counts refused ones too, so it is never too low. */ #written = 0;
  /** Of the present stream. */ #first = 0;
  /** Just before that. */ #failed = 0;
  /** One more than the last that has a receipt. */ #kept = 0;

  beginStream() {
    this.#first = this.#written;
    this.#failed = this.#written - this.#kept;
  }

  onWritten() {
    this.#written++;
  }

  /** @param {number} seq */
  onDelivered(seq) {
    this.#kept = this.#first + seq + 1;
  }

  toJSON() {
    return [this.#id, this.#first, this.#failed];
  }
}
