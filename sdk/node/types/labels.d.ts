/** A stream is a response if it belongs to a conversation that the peer began. */
export function newLabel(isResponse?: boolean): string;
/** @param {string} label */
export function isOurs(label: string): boolean;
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
 * That of our own stream, if the message is an answer.
 * @param {{answers?: string, stream: string}} message
 */
export function labelOf({ answers, stream }: {
    answers?: string;
    stream: string;
}): string;
/**
 * The same for each repeat of a keyed question, since a mailbox shows and answers only the first.
 * @param {unknown} label
 */
export function questionOf(label: unknown): string | undefined;
