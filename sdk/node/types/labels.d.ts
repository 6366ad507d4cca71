/** A stream is a response if it belongs to a conversation that the peer began. */
export function newLabel(isResponse?: boolean): string;
/**
 * Whether a message belongs to a conversation that we began.
 * @param {{answers?: unknown}} message
 */
export function beganHere({ answers }: {
    answers?: unknown;
}): boolean;
/** @param {string} peer @param {string | undefined} key */
export function questionLabel(peer: string, key: string | undefined): string;
/**
 * The same for each repeat of a keyed question, since a mailbox shows and answers only the first.
 * @param {unknown} label
 */
export function questionOf(label: unknown): string;
