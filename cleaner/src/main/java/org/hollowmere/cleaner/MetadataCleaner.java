package org.hollowmere.cleaner;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.cleaner.formats.Finding;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.cleaner.formats.Job;
import org.hollowmere.cleaner.formats.NameSearch;
import org.hollowmere.cleaner.formats.Report;
import org.hollowmere.cleaner.formats.Verdict;

/** The program's {@link Screener}, which cleans each file in a process of its own. */
public final class MetadataCleaner implements Screener {
    private final Set<CleanerProcess> running = ConcurrentHashMap.newKeySet();

    @Override
    public Screening screen(String name, long length, InputStream content) throws IOException {
        return read(name, length, content, true);
    }

    /** For an original that is to be sent whatever it gives away: only its ending and its version are found. */
    public Screening identify(long length, InputStream content) throws IOException {
        return read("", length, content, false);
    }

    @Override
    public Optional<Screening> checkAgainst(List<Screening> all, Screening file, Attachment sent) throws IOException {
        return checkFor(all.stream().flatMap(other -> other.findings().stream()).toList(), file, sent);
    }

    /** As {@link #checkAgainst}, given what was found in the other files, and in any that are left out. */
    public Optional<Screening> checkFor(List<Finding> elsewhere, Screening file, Attachment sent) throws IOException {
        var names = new LinkedHashSet<>(NameSearch.namesIn(elsewhere));
        NameSearch.namesIn(file.findings()).forEach(names::remove);
        file.namesOfOthers().forEach(names::remove);
        if (names.isEmpty() || !NameSearch.canSearch(file.ending())) return Optional.empty();
        // Only the neutral copy of an archive says by its members' endings what they are. The other has the same
        // contents.
        Attachment searched = file.copies().size() > 1 ? file.copies().getFirst() : sent;
        List<String> found = file.cleaned().isEmpty()
                ? NameSearch.find(List.copyOf(names), file.ending(), sent.stream())
                : search(new Job(Job.Kind.SEARCH, file.ending(), List.copyOf(names)), searched);
        // A surname is found as it stands, and not as the name that was removed.
        found = found.stream().filter(it -> !file.namesOfOthers().contains(it)).toList();
        if (found.isEmpty()) return Optional.empty();
        file.copies().forEach(CleanedCopy::onNameFound);
        return Optional.of(file.withNamesOfOthers(found));
    }

    @Override
    public void close() {
        running.forEach(CleanerProcess::close);
    }

    /** Unpacking a copy can take more memory than this process has. */
    private List<String> search(Job job, Attachment copy) throws IOException {
        var process = new CleanerProcess(job, copy.length());
        running.add(process);
        try (process;
                InputStream content = copy.stream()) {
            for (long at = 0; at < copy.length(); at += Format.PREFIX_LENGTH)
                process.write(content.readNBytes(Format.PREFIX_LENGTH));
            Report report = process.report();
            if (report.verdict().isHeldBack()) throw new IOException("the copy could not be searched");
            return report.findings().stream().map(Finding::value).toList();
        } finally {
            running.remove(process);
        }
    }

    private Screening read(String name, long length, InputStream content, boolean clean) throws IOException {
        var version = new FileVersion(length);
        byte[] bytes = version.readNext(content);
        Format format = Format.of(bytes).called(name);
        if (clean ? format.verdictAsItIs().isPresent() : !format.isContainer()) {
            for (byte[] later = bytes; later.length > 0; later = version.readNext(content))
                format = format.inViewOf(bytes, later);
            return new Screening(
                    Report.of(format.verdictAsItIs().orElse(Verdict.UNKNOWN_KIND), format), version, List.of());
        }
        var process = new CleanerProcess(clean ? Job.CLEAN : Job.IDENTIFY, length);
        running.add(process);
        try (process) {
            for (; bytes.length > 0; bytes = version.readNext(content)) process.write(bytes);
            return process.answer(format, version);
        } finally {
            running.remove(process);
        }
    }
}
