package org.hollowmere.cleaner;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.cleaner.formats.Finding;
import org.hollowmere.cleaner.formats.Report;
import org.hollowmere.cleaner.formats.Verdict;
import org.hollowmere.text.Text;

/**
 * What a file gives away, and what will be sent in its place. Close it to free the cleaned copies.
 *
 * @param version the bytes that this is true of
 * @param copies as the report lists them
 * @param namesOfOthers those that it has, which were removed from other files of its message
 */
public record Screening(Report report, FileVersion version, List<CleanedCopy> copies, List<String> namesOfOthers)
        implements AutoCloseable {
    private static final int MAX_EXAMPLES = 3;

    public Screening(Report report, FileVersion version, List<CleanedCopy> copies) {
        this(report, version, copies, List.of());
    }

    public Verdict verdict() {
        return report.verdict();
    }

    public List<Finding> findings() {
        return report.findings();
    }

    public Optional<CleanedCopy> cleaned() {
        return copies.stream().findFirst();
    }

    /** Whether it may be sent only on its owner's express word. */
    public boolean isHeldBack() {
        return verdict().isHeldBack();
    }

    /** Such as "This file could give away where you were, and your name." Empty if nothing was found. */
    public String summary() {
        List<String> kinds = kinds().stream().map(Finding.Kind::describe).toList();
        if (kinds.isEmpty()) return findings().isEmpty() ? "" : Text.of("findings", Finding.Kind.OTHER.describe());
        String first = String.join(", ", kinds.subList(0, kinds.size() - 1));
        return Text.of("findings", first.isEmpty() ? kinds.getLast() : Text.of("list_and", first, kinds.getLast()));
    }

    /** A few of the places, names and addresses, for their owner to recognise. */
    public List<String> examples() {
        return Stream.of(Finding.Kind.LOCATION, Finding.Kind.NAME, Finding.Kind.ADDRESS, Finding.Kind.LINK)
                .map(kind -> findings().stream()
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
        return report.outcome();
    }

    /** Such as "file-2.jpg". A copy may be of another format than its original. */
    public String neutralName(int number, boolean original) {
        return FileNames.neutral(number, original ? report.ending() : ending());
    }

    /**
     * The cleaned copy if there is one and the original is not {@code insisted} on. Reading the original fails if it is no
     * longer what was screened.
     */
    public Attachment toSend(Attachment original, int number, boolean insisted, boolean ownName) {
        assert insisted || !isHeldBack() || verdict().awaitsConsent();
        if (insisted || copies.isEmpty()) {
            Treatment treatment = isHeldBack() ? Treatment.NOT_CLEANED : Treatment.UNTOUCHED;
            return version.guard(original, treatment).named(ownName ? original.name() : neutralName(number, true));
        }
        if (!ownName) return copies.getFirst().named(neutralName(number, false));
        CleanedCopy copy = copies.getLast();
        return copy.named(original.name() + (copy.ending().equals(report.ending()) ? "" : "." + copy.ending()));
    }

    @Override
    public void close() {
        copies.forEach(CleanedCopy::close);
    }

    /** Of what is sent unless the original is insisted on. */
    String ending() {
        return copies.isEmpty() ? report.ending() : copies.getFirst().ending();
    }

    Screening withNamesOfOthers(List<String> more) {
        return new Screening(
                report.withNamesOfOthers(more),
                version,
                copies,
                Stream.concat(namesOfOthers.stream(), more.stream()).toList());
    }

    private List<Finding.Kind> kinds() {
        return findings().stream()
                .map(Finding::kind)
                .filter(kind -> kind != Finding.Kind.OTHER)
                .distinct()
                .sorted()
                .toList();
    }
}
