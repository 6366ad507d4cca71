package org.hollowmere.newsroom.attachment;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.hollowmere.newsroom.attachment.Screening.Verdict;

/**
 * Finds a file's metadata, tries to remove it, and trusts the result only if it names nobody and shows all that the
 * original did. mat2 works on files, so each is copied to a private folder in memory while that lasts. Closing the
 * cleaner removes any such folder.
 */
public final class MetadataCleaner implements AutoCloseable {
    /** The copy, and mat2's work on it, must fit in memory. */
    public static final long MAX_LENGTH = 256 << 20;

    /** How much is read of a file that is longer than that. */
    public static final int PREFIX_LENGTH = FileFormat.SIGNATURE_LENGTH;

    /** The original, the one that mat2 reads, and the one that it writes. */
    private static final int COPIES = 3;

    private static final Path MEMORY = Path.of("/dev/shm");

    private final Set<Path> folders = ConcurrentHashMap.newKeySet();

    /** It fails only if the file cannot be read. */
    public Screening screen(String name, long length, InputStream content) throws IOException {
        byte[] start = content.readNBytes(PREFIX_LENGTH);
        boolean risky = FileFormat.of(start).oftenCarriesMetadata();
        if (length > MAX_LENGTH) return unchecked(risky, Verdict.TOO_LARGE);
        Optional<Path> folder = newFolder();
        if (folder.isEmpty()) return unchecked(risky, Verdict.NO_CLEANER);
        try {
            // Other users can see mat2's arguments, so the name is neutral. It tells formats by their endings.
            Path copy = folder.get().resolve(FileNames.neutral(name, 1));
            if (Files.getFileStore(MEMORY).getUsableSpace() < COPIES * length)
                return unchecked(risky, Verdict.TOO_LARGE);
            try (OutputStream out = Files.newOutputStream(copy)) {
                out.write(start);
                if (start.length + content.transferTo(out) != length) throw new IOException("the file has changed");
            }
            return clean(copy, risky);
        } finally {
            remove(folder.get());
        }
    }

    @Override
    public void close() {
        folders.forEach(this::remove);
    }

    private static Screening clean(Path copy, boolean risky) throws IOException {
        var findings = new LinkedHashSet<Finding>();
        try {
            findings.addAll(OfficeFiles.findings(copy));
            findings.addAll(LinkSearch.findings(copy));
        } catch (IOException _) {
            // If mat2 can clean it, the result must still pass this inspection.
        }
        try {
            findings.addAll(Mat2.findings(copy));
        } catch (IOException _) {
            return Screening.without(risky ? Verdict.NO_CLEANER : Verdict.UNKNOWN_KIND, List.copyOf(findings));
        }
        List<Finding> found = List.copyOf(findings);
        Verdict verdict = tryToClean(copy, risky, found);
        if (verdict == Verdict.CLEANED) return new Screening(verdict, found, Optional.of(new CleanedCopy(copy)));
        boolean harmless = !risky && found.isEmpty() && verdict != Verdict.NOTHING_FOUND;
        return Screening.without(harmless ? Verdict.UNKNOWN_KIND : verdict, found);
    }

    private static Verdict tryToClean(Path copy, boolean risky, List<Finding> found) {
        try {
            if (PrintDifferences.existIn(copy)) return Verdict.PRINTS_DIFFERENTLY;
            boolean links = found.stream().anyMatch(LinkSearch::finds);
            if (links && OfficeRepair.appliesTo(copy)) LinkRemoval.applyTo(copy);
            Contents before = Contents.of(copy);
            Path original = Files.copy(copy, copy.resolveSibling("original"));
            Verdict cleaning = Mat2.clean(copy);
            if (cleaning != Verdict.CLEANED) return cleaning;
            if (OfficeRepair.appliesTo(copy)) OfficeRepair.finish(original, copy);
            boolean changed = links || Files.mismatch(original, copy) >= 0;
            // Plain text hides nothing, whatever it says.
            if (!changed && !risky && found.isEmpty()) return Verdict.NOTHING_FOUND;
            if (hasIdentifyingFields(copy)) return Verdict.NOT_CLEANED;
            if (!LinkSearch.findings(copy).isEmpty()) return Verdict.LINK_REMAINS;
            if (NameSearch.findsAny(found, copy)) return Verdict.NAME_REMAINS;
            if (!Contents.of(copy).equals(before)) return Verdict.CONTENT_CHANGED;
            return changed ? Verdict.CLEANED : Verdict.NOTHING_FOUND;
        } catch (IOException _) {
            return Verdict.NOT_CLEANED;
        }
    }

    private static boolean hasIdentifyingFields(Path file) throws IOException {
        return Stream.concat(OfficeFiles.findings(file).stream(), Mat2.findings(file).stream())
                .anyMatch(finding -> finding.kind().identifies());
    }

    private static Screening unchecked(boolean risky, Verdict reason) {
        return Screening.without(risky ? reason : Verdict.UNKNOWN_KIND, List.of());
    }

    private Optional<Path> newFolder() {
        try {
            if (!Files.getFileStore(MEMORY).type().equals("tmpfs")) return Optional.empty();
            Path folder = Files.createTempDirectory(MEMORY, null);
            folders.add(folder);
            return Optional.of(folder);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private void remove(Path folder) {
        folders.remove(folder);
        try (var files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.deleteIfExists(file);
        } catch (IOException | UncheckedIOException _) {
            // It is in memory, and goes when the computer is switched off.
        }
    }
}
