package org.hollowmere.text;

/** A problem that lasts until the user changes an option, or a file that an option names. Starting again does not help. */
public final class BadSettings extends Problem {
    private static final long serialVersionUID = 1;

    public BadSettings(String what, String hint) {
        super(what, hint);
    }

    public BadSettings(Problem problem) {
        super(problem.what(), problem.hint(), problem.key());
    }
}
