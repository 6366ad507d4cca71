/**
 * Keyed letters to mailboxes that failed as `unknown`. A host may have one, and show it after the peer's later mail.
 *
 * So a copy of each leads the peer's next stream: a mailbox shows only one of the two, and before what follows either.
 * Any other receiver would show both.
 */
export class Resends {
    /** @param {string} peer @param {Letter} letter @param {string} kind */
    onReceipt(peer: string, letter: Letter, kind: string): void;
    /** @param {string} peer @param {Letter} letter */
    onUnknown(peer: string, { number, madeAt, fields, base64, size }: Letter): void;
    /** @param {string} peer */
    copiesFor(peer: string): Letter[];
    #private;
}
export type Doubt = {
    number: number;
    until: number;
    fields: Line;
    base64: string;
    size: number;
};
import { Letter } from "./letter.js";
import type { Line } from "./connection.js";
