package org.hollowmere.cleaner.formats;

import org.hollowmere.text.Text;

/** Why no cleaned copy can be made. It is unchecked because it must pass through libraries that swallow failures of input. */
final class HeldBack extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Verdict verdict;
    final String outcome;

    HeldBack(Verdict verdict, Object... details) {
        this(verdict.describe(details), verdict);
    }

    private HeldBack(String outcome, Verdict verdict) {
        super(outcome);
        this.verdict = verdict;
        this.outcome = outcome;
    }

    /** What a failure of a reader means for its file. Readers of strangers' files fail in every way. */
    static HeldBack by(Throwable failure) {
        return switch (failure) {
            case HeldBack held -> held;
            case OutOfMemoryError _ -> new HeldBack(Verdict.TOO_LARGE);
            default -> new HeldBack(Verdict.NOT_CLEANED);
        };
    }

    /** What differs is named by the text {@code differs_WHAT}. */
    static HeldBack differs(String what) {
        return new HeldBack(Verdict.DIFFERS, Text.of("differs_" + what));
    }

    static HeldBack keeps(String part) {
        return new HeldBack(Verdict.COPY_KEEPS_PART, Examples.quoted(part));
    }

    /** The same, with the cause after it. */
    HeldBack because(String key, String example) {
        return new HeldBack(outcome + " " + Text.of(key, Examples.quoted(example)), verdict);
    }

    /** The same, said of the archive or document that has this member. */
    HeldBack inside(String member) {
        return new HeldBack(Text.of("screening_member", Text.firstLine(member, 100), outcome), verdict);
    }
}
