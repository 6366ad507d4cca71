package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.newsroom.attachment.Attachment;
import org.hollowmere.newsroom.attachment.FileChanged;
import org.hollowmere.newsroom.attachment.JoinedFiles;
import org.hollowmere.newsroom.attachment.LocalFile;
import org.hollowmere.newsroom.attachment.MetadataCleaner;
import org.hollowmere.newsroom.attachment.Screening;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import picocli.CommandLine.Option;

/** For a command that sends files. Unless told otherwise it sends cleaned copies, under neutral names. */
final class FileOptions {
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

    /** Fails if a file is held back. The cleaned copies last until the process ends. */
    List<Attachment> prepare(List<Path> paths, Output output) throws Problem {
        var originals = new ArrayList<LocalFile>();
        for (Path path : paths) originals.add(LocalFile.of(path));
        JoinedFiles.checkLimits(
                originals.size(),
                originals.stream().mapToLong(LocalFile::length).sum());
        var attachments = new ArrayList<Attachment>();
        try (var cleaner = new MetadataCleaner()) {
            Runtime.getRuntime().addShutdownHook(new Thread(cleaner::close));
            for (LocalFile original : originals) {
                Screening screening = screen(original, cleaner, output);
                attachments.add(screening.toSend(original, attachments.size() + 1, keepMetadata, keepNames));
            }
        }
        return attachments;
    }

    private Screening screen(LocalFile file, MetadataCleaner cleaner, Output output) throws Problem {
        try (InputStream content = file.open()) {
            if (keepMetadata) return cleaner.identify(file.length(), content);
            Screening screening = cleaner.screen(file.length(), content);
            String report = (screening.summary() + " " + screening.outcome()).strip();
            if (screening.isHeldBack()) throw Text.problem("held_back_command", file.name(), report);
            output.progress(file.name() + ": " + report);
            return screening;
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
    }
}
