package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.cleaner.CopyBudget;
import org.hollowmere.cleaner.MetadataCleaner;
import org.hollowmere.cleaner.Screening;
import org.hollowmere.cleaner.formats.Finding;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.newsroom.attachment.JoinedFiles;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For a command that sends files. Unless told otherwise it sends cleaned copies, under neutral names. */
final class FileOptions {
    private static final long SHARE_COPY_BYTES = 128 << 20;

    /** @param offersOriginals whether a file that cannot be cleaned goes as it is, if its owner agrees */
    private record Rules(
            Predicate<String> agrees, boolean offersOriginals, List<Finding> namesLeftOut, long copyBytes) {}

    // Sends a file byte for byte, even one that cannot be cleaned. Off because metadata can name the sender, as a
    // photograph's location does. Turn it on when the metadata is the evidence, and is safe to show. See
    // journal/decisions/newsroom-safe-defaults.md.
    @Option(
            names = "--keep-metadata",
            description = "Send the originals, with any authors and places that are hidden in them.")
    private boolean keepMetadata;

    // Tells the reader what each file was called. Off because a file's name can identify its sender. Turn it on when
    // the names matter, and are safe to show.
    @Option(
            names = "--keep-names",
            description = "Send the files' own names, also inside archives, and not file-1.jpg and so on.")
    private boolean keepNames;

    // Stands for a yes to the question about one file. Off because what a file hides can name its sender. Turn it on,
    // for
    // a script, once somebody has read that question. See journal/decisions/newsroom-hidden-content.md.
    @Option(
            names = "--allow-hidden",
            paramLabel = "FILE",
            description =
                    "Send this file without asking, even if it is of an unknown kind or its cleaned copy has hidden content or a name."
                            + " `share` also sends the original of a kind that is never cleaned, such as an e-mail.")
    private List<Path> allowed = new ArrayList<>();

    private final List<Screening> screened = new ArrayList<>();
    private @Nullable MetadataCleaner sharedCleaner;

    /** Fails if a file is held back, and nobody at the terminal agrees. The cleaned copies last until the process ends. */
    List<Attachment> prepare(List<Path> paths, Output output) throws Problem {
        return prepare(paths, output, FileOptions::agreesAtTerminal);
    }

    /** The same, without the limits of a letter. It also asks about a file that cannot be cleaned, so that one stops no folder. */
    List<Attachment> prepareForShare(SharedPaths shared, Output output) throws Problem {
        var rules = new Rules(FileOptions::agreesAtTerminal, true, shared.namesLeftOut(), SHARE_COPY_BYTES);
        return screenAll(localFiles(shared.paths()), output, rules);
    }

    boolean keepsNames() {
        return keepNames;
    }

    /** For a command that stays open. Frees the copies that it has prepared, which cannot be read afterwards. */
    void release() {
        screened.forEach(Screening::close);
        screened.clear();
    }

    private MetadataCleaner cleaner() {
        if (sharedCleaner == null) {
            sharedCleaner = new MetadataCleaner();
            Runtime.getRuntime().addShutdownHook(new Thread(sharedCleaner::close));
        }
        return sharedCleaner;
    }

    /** For a command that has another use for the terminal. */
    Attachment prepareWithoutAsking(Path path) throws Problem {
        return prepare(List.of(path), new Output(), _ -> false).getFirst();
    }

    List<Attachment> prepare(List<Path> paths, Output output, Predicate<String> agrees) throws Problem {
        List<LocalFile> originals = localFiles(paths);
        JoinedFiles.checkLimits(
                originals.size(),
                originals.stream().mapToLong(LocalFile::length).sum());
        return screenAll(originals, output, new Rules(agrees, false, List.of(), Long.MAX_VALUE));
    }

    private static List<LocalFile> localFiles(List<Path> paths) throws Problem {
        var files = new ArrayList<LocalFile>();
        for (Path path : paths) files.add(LocalFile.of(path));
        return files;
    }

    private static boolean agreesAtTerminal(String warning) {
        return !Terminal.declines(warning, Text.of("file_send_anyway"), Text.of("source_yes"));
    }

    private List<Attachment> screenAll(List<LocalFile> originals, Output output, Rules rules) throws Problem {
        MetadataCleaner cleaner = cleaner();
        var budget = new CopyBudget(rules.copyBytes);
        var all = new ArrayList<Screening>();
        var found = new ArrayList<>(rules.namesLeftOut);
        try {
            for (LocalFile original : originals) {
                budget.makeRoom();
                Screening screening = budget.keep(screen(original, cleaner), () -> screen(original, cleaner));
                screened.add(screening);
                if (!keepMetadata) tell(original, screening, output, rules);
                all.add(screening);
                found.addAll(screening.findings());
            }
            var attachments = new ArrayList<Attachment>();
            for (int i = 0; i < all.size(); i++) {
                Screening alone = all.get(i);
                boolean asItIs = keepMetadata || cannotBeCleaned(alone);
                Attachment sent = alone.toSend(originals.get(i), i + 1, asItIs, keepNames);
                attachments.add(sent);
                if (keepMetadata) continue;
                Screening checked =
                        asItIs ? alone : cleaner.checkFor(found, alone, sent).orElse(alone);
                if (checked.isHeldBack()) requireConsent(originals.get(i), checked, rules.agrees);
            }
            return attachments;
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
    }

    private Screening screen(LocalFile file, MetadataCleaner cleaner) throws IOException {
        try (InputStream content = file.open()) {
            return keepMetadata
                    ? cleaner.identify(file.length(), content)
                    : cleaner.screen(file.name(), file.length(), content);
        }
    }

    /** Questions wait until all files have been compared. */
    private static void tell(LocalFile file, Screening screening, Output output, Rules rules) throws Problem {
        if (cannotBeCleaned(screening) && !rules.offersOriginals)
            throw Text.problem("held_back_command", file.name(), report(screening));
        if (!screening.isHeldBack()) output.progress(Text.printable(file.name()) + ": " + report(screening));
    }

    private static boolean cannotBeCleaned(Screening screening) {
        return screening.isHeldBack() && !screening.verdict().awaitsConsent();
    }

    private void requireConsent(LocalFile file, Screening screening, Predicate<String> agrees)
            throws IOException, Problem {
        String report = report(screening) + (cannotBeCleaned(screening) ? " " + Text.of("file_original_instead") : "");
        String warning = Text.printable(file.name()) + ": " + report;
        // For a kind that can be cleaned, the option was given for the copy, which may have failed only this time.
        boolean optionAgrees = !cannotBeCleaned(screening) || formatOf(file).hasNoCleaner();
        if (optionAgrees && isAllowed(file.path())) System.err.println(warning + " " + Text.of("file_allowed"));
        else if (!agrees.test(warning))
            throw optionAgrees
                    ? Text.problem("not_agreed_command", file.name(), report)
                    : Text.problem("held_back_command", file.name(), report(screening));
    }

    private static Format formatOf(LocalFile file) throws IOException {
        return Format.of(file.read(0, (int) Math.min(file.length(), Format.PREFIX_LENGTH)));
    }

    private boolean isAllowed(Path file) throws IOException {
        for (Path path : allowed) {
            if (Files.exists(path) && Files.isSameFile(path, file)) return true;
        }
        return false;
    }

    private static String report(Screening screening) {
        return (screening.summary() + " " + screening.outcome()).strip();
    }
}
