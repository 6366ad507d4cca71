/** @param {string} text */
export function warn(text: string): void;
/** `code` is one of the application socket's errors, or `disconnected`. */
export class HollowmereError extends Error {
    /** @param {string} code @param {string} hint */
    constructor(code: string, hint: string);
    code: string;
    hint: string;
}
/** A message has no receipt. Its `outcome` is `not_delivered` only when that is certain. */
export class Failed extends HollowmereError {
    /** @param {string} code @param {"not_delivered" | "unknown"} outcome */
    constructor(code: string, outcome: "not_delivered" | "unknown", hint?: string);
    outcome: "unknown" | "not_delivered";
}
