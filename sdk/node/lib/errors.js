/** `code` is one of the application socket's errors, or `disconnected`. */
export class HollowmereError extends Error {
  /** @param {string} code @param {string} hint */
  constructor(code, hint) {
    super(`${code}: ${hint}`);
    this.name = new.target.name;
    this.code = code;
    this.hint = hint;
  }
}

/** A message has no receipt. Its `outcome` is `not_delivered` only when that is certain. */
export class Failed extends HollowmereError {
  /** @param {string} code @param {"not_delivered" | "unknown"} outcome */
  constructor(code, outcome, hint = "") {
    const fate = outcome === "not_delivered" ? "The message was not delivered." : "The message may have arrived.";
    super(code, `${fate} ${hint}`.trimEnd());
    this.outcome = outcome;
  }
}

/** @param {string} text */
export function warn(text) {
  process.emitWarning(text, "HollowmereWarning");
}
