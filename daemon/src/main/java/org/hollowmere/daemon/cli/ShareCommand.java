package org.hollowmere.daemon.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.daemon.share.Manifest;
import org.hollowmere.daemon.share.Offer;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "share",
        description = {
            "Print a link by which one person can fetch these files, and wait until they have. Nothing needs to be running.",
            "If it is interrupted, run it again: the link stays the same."
        })
final class ShareCommand implements Callable<Integer> {
    /** A file, and the folders before its name, each with a slash. */
    private record Found(Path file, String folders) {}

    @Parameters(
            paramLabel = "PATH",
            arity = "1..*",
            description = "Files or folders, with up to " + Manifest.MAX_FILES + " files in all.")
    private List<Path> paths = new ArrayList<>();

    // Makes the link of an interrupted share useless. Off because its receiver could then not resume. Turn it on if the
    // wrong person has the link, or the receiver has lost their folder. See journal/decisions/share-and-get.md.
    @Option(names = "--new-link", description = "Give up the link of an earlier, unfinished share of these paths.")
    private boolean newLink;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where it keeps the link's secret until the files are fetched (default: ${DEFAULT-VALUE}).")
    private Path data = DataOption.defaultDirectory();

    @Mixin
    private FileOptions fileOptions = new FileOptions();

    @Mixin
    private JoinOptions join = new JoinOptions();

    @Mixin
    private SmallNetworkOption smallNetwork = new SmallNetworkOption();

    @Override
    public Integer call() throws Problem, IOException, InterruptedException {
        var output = new Output();
        BootstrapOptions joining = join.joining();
        try (Offer offer = Offer.open(data.resolve("shares"), paths, prepare(output), newLink)) {
            for (Manifest.Entry file : offer.manifest().files())
                output.progress(
                        "  " + Text.firstLine(file.name(), Manifest.MAX_NAME_BYTES) + "  " + Text.size(file.length()));
            output.progress(Text.of("connecting"));
            offer.serve(
                    joining,
                    () -> smallNetwork.requireConsent(joining),
                    link -> {
                        output.progress(
                                offer.isResumed()
                                        ? "This is the link of the share that was interrupted. To replace it, add --new-link."
                                        : "Give this link to one person, in private. They run: hollowmere get LINK --to FOLDER");
                        System.out.println(link.revealText());
                    },
                    ProgressLines.ofShare(output, "Sent"));
        }
        output.progress("The receiver has checked and saved everything. The link no longer works.");
        return 0;
    }

    private List<Attachment> prepare(Output output) throws Problem {
        var found = new ArrayList<Found>();
        for (Path path : paths) {
            if (Files.isDirectory(path)) addFolder(path, found, output);
            else found.add(new Found(path, ""));
        }
        if (found.isEmpty() || found.size() > Manifest.MAX_FILES) throw wrongCount();
        var files = new ArrayList<>(
                fileOptions.prepareForShare(found.stream().map(Found::file).toList(), output));
        for (int i = 0; i < files.size() && fileOptions.keepsNames(); i++) {
            files.set(i, files.get(i).named(found.get(i).folders + files.get(i).name()));
            if (!Manifest.fits(files.get(i).name()))
                throw new Problem(
                        Text.printable(found.get(i).file.toString()) + " is too deep in its folder.",
                        "Leave out --keep-names, or pack the folder into an archive.");
        }
        return files;
    }

    /** A link in it is left out, since it may lead to what its owner does not mean to send. */
    private static void addFolder(Path named, List<Found> found, Output output) throws Problem {
        try (Stream<Path> below = Files.walk(named.toRealPath())) {
            Path above = named.toRealPath().resolveSibling("");
            List<Path> entries = below.filter(it -> !Files.isDirectory(it, LinkOption.NOFOLLOW_LINKS))
                    .limit(Manifest.MAX_FILES + 1)
                    .sorted()
                    .toList();
            if (entries.size() > Manifest.MAX_FILES) throw wrongCount();
            for (Path file : entries) {
                if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
                    found.add(new Found(file, above.relativize(file.resolveSibling("")) + "/"));
                else
                    output.progress(
                            "Left out, since it is a link or no plain file: " + Text.printable(file.toString()));
            }
        } catch (IOException e) {
            throw Problem.cannot("read " + named, e, "Name only what you can read.");
        } catch (UncheckedIOException e) {
            throw Problem.cannot("read all of " + named, requireNonNull(e.getCause()), "Name only what you can read.");
        }
    }

    private static Problem wrongCount() {
        return new Problem(
                "A share has 1 to " + Manifest.MAX_FILES + " files.", "To send more, pack them into an archive.");
    }
}
