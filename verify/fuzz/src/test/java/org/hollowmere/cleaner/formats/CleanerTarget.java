package org.hollowmere.cleaner.formats;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.hollowmere.cleaner.formats.Format.Family;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/**
 * All that {@link CleanerMain} does with a file. A failure only holds the file back. But the work must end, its report must read
 * back, and the copy of a picture or a PDF must be readable, and must name no person or place.
 */
public final class CleanerTarget implements Target {
    private static final Set<Family> BY_OTHER_PROGRAMS = Set.of(Family.RECORDING, Family.HEIF);
    private static final Set<Family> MADE_ANEW = Set.of(Family.PICTURE, Family.PDF);
    private static final Set<Finding.Kind> TELLING = Set.of(Finding.Kind.LOCATION, Finding.Kind.NAME);

    private final Scratch scratch = new Scratch(UUID.randomUUID());

    @Override
    public long mayAllocate() {
        return Long.MAX_VALUE;
    }

    @Override
    public void run(Input in) throws IOException {
        byte[] file = in.rest();
        Format format = Format.of(file);
        if (BY_OTHER_PROGRAMS.contains(format.family())) return;
        Optional<byte[]> copy = clean(file, new Cleaning(scratch));
        if (copy.isEmpty() || !MADE_ANEW.contains(format.family())) return;
        var again = new Cleaning(scratch);
        if (clean(copy.get(), again).isEmpty()) throw new AssertionError("its copy cannot be read");
        if (again.findings().stream().map(Finding::kind).anyMatch(TELLING::contains))
            throw new AssertionError("its copy has " + again.findings());
    }

    @Override
    public void close() {
        scratch.remove();
    }

    private static Optional<byte[]> clean(byte[] file, Cleaning cleaning) throws IOException {
        Optional<byte[]> copy = Optional.empty();
        Original original = Original.of(file);
        String outcome;
        try {
            copy = Optional.of(cleaning.clean(original).bytes());
            outcome = cleaning.outcome();
        } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
            outcome = HeldBack.by(e).outcome;
        }
        var report = new Report(cleaning.verdict(), outcome, original.ending(), cleaning.findings(), List.of());
        var written = new ByteArrayOutputStream();
        report.write(new DataOutputStream(written));
        if (!Report.read(new DataInputStream(new ByteArrayInputStream(written.toByteArray())))
                .equals(report)) throw new AssertionError("its report reads back otherwise");
        return copy;
    }
}
