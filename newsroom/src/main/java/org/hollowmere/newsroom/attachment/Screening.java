package org.hollowmere.newsroom.attachment;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.newsroom.text.Text;

/**
 * What a file gives away, and what will be sent in its place. Close it to free the cleaned copy.
 *
 * @param cleaned present only with {@link Verdict#CLEANED}
 */
public record Screening(Verdict verdict, List<Finding> findings, Optional<CleanedCopy> cleaned)
        implements AutoCloseable {
    private static final int MAX_EXAMPLES = 3;

    public enum Verdict {
        CLEANED,
        /** Cleaning would change nothing. */
        NOTHING_FOUND,
        /** It is of no kind that is known to carry metadata. */
        UNKNOWN_KIND,
        NOT_CLEANED,
        /** The cleaned copy still has a home folder, or a name that was among the hidden details. */
        NAME_REMAINS,
        /** The cleaned copy still has an address that it does not show. */
        LINK_REMAINS,
        /** The cleaned copy lacks some of what the original shows, or has it in another order. */
        CONTENT_CHANGED,
        /** It is a PDF whose cleaned copy, which is drawn as it would print, may not show what its owner sees. */
        PRINTS_DIFFERENTLY,
        /** It is a PDF with letters that could not be drawn in its cleaned copy. */
        LETTERS_MISSING,
        TOO_LARGE,
        NO_CLEANER
    }

    static Screening without(Verdict verdict, List<Finding> findings) {
        return new Screening(verdict, findings, Optional.empty());
    }

    /** Whether it may be sent only on its owner's express word. */
    public boolean isHeldBack() {
        return verdict != Verdict.CLEANED && verdict != Verdict.NOTHING_FOUND && verdict != Verdict.UNKNOWN_KIND;
    }

    /** Such as "This file could give away where you were, and your name." Empty if nothing was found. */
    public String summary() {
        List<String> kinds = kinds().stream().map(Finding.Kind::describe).toList();
        if (kinds.isEmpty()) return findings.isEmpty() ? "" : Text.of("findings", Finding.Kind.OTHER.describe());
        String first = String.join(", ", kinds.subList(0, kinds.size() - 1));
        return Text.of("findings", first.isEmpty() ? kinds.getLast() : Text.of("list_and", first, kinds.getLast()));
    }

    /** A few of the places, names and addresses, for their owner to recognise. */
    public List<String> examples() {
        return Stream.of(Finding.Kind.LOCATION, Finding.Kind.NAME, Finding.Kind.LINK)
                .map(kind -> findings.stream()
                        .filter(finding -> finding.kind() == kind)
                        .map(Finding::value)
                        .distinct()
                        .limit(kind == Finding.Kind.LOCATION ? 2 : MAX_EXAMPLES)
                        .collect(Collectors.joining("; ")))
                .filter(values -> !values.isEmpty())
                .toList();
    }

    /** What will happen to the file, and if it is held back, what its owner can do. */
    public String outcome() {
        if (cleaned.isPresent()) {
            String links = kinds().contains(Finding.Kind.LINK) ? " " + Text.of("file_links") : "";
            return (Text.of("screening_cleaned") + links + " "
                            + sideEffect(cleaned.get().name()))
                    .strip();
        }
        boolean comments = verdict == Verdict.NOT_CLEANED && kinds().contains(Finding.Kind.COMMENTS);
        return Text.of(
                comments ? "screening_comments" : "screening_" + verdict.name().toLowerCase(Locale.ROOT));
    }

    /** The cleaned copy if there is one and the original is not {@code insisted} on. */
    public Attachment toSend(Attachment original, boolean insisted, String name) {
        assert insisted || !isHeldBack();
        return (cleaned.isPresent() && !insisted ? cleaned.get() : original).named(name);
    }

    @Override
    public void close() {
        cleaned.ifPresent(CleanedCopy::close);
    }

    private static String sideEffect(String name) {
        if (name.endsWith(".pdf")) return Text.of("file_pdf");
        if (name.endsWith(".zip")) return Text.of("file_archive");
        return name.matches(".*\\.((doc|xls|ppt)x|od[tsp])") ? Text.of("file_office") : "";
    }

    private List<Finding.Kind> kinds() {
        return findings.stream()
                .map(Finding::kind)
                .filter(kind -> kind != Finding.Kind.OTHER)
                .distinct()
                .sorted()
                .toList();
    }
}
