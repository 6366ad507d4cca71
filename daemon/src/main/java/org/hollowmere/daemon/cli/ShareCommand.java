package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.daemon.share.KeptShare;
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
    @Parameters(
            paramLabel = "PATH",
            arity = "1..*",
            description = "Files or folders, with up to " + Manifest.MAX_FILES + " files in all.")
    private List<Path> paths = new ArrayList<>();

    // Makes the link of an interrupted share useless. Off because its receiver could then not resume. Turn it on if the
    // wrong person has the link, or the receiver has lost their folder. See journal/decisions/share-and-get.md.
    @Option(
            names = "--new-link",
            description = "Give up the links of all earlier, unfinished shares that have any of these files.")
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
        SharedPaths shared = SharedPaths.of(paths, output::progress);
        var share = new KeptShare(data.resolve("shares"), paths, shared.paths());
        if (newLink) output.progress("Earlier shares whose links no longer work: " + share.giveUpEarlier() + ".");
        try (Offer offer = Offer.open(share, prepare(shared, output))) {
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

    private List<Attachment> prepare(SharedPaths shared, Output output) throws Problem {
        List<SharedPaths.Found> found = shared.files();
        var files = new ArrayList<>(fileOptions.prepareForShare(shared, output));
        for (int i = 0; i < files.size() && fileOptions.keepsNames(); i++) {
            files.set(
                    i, files.get(i).named(found.get(i).folders() + files.get(i).name()));
            if (!Manifest.fits(files.get(i).name()))
                throw new Problem(
                        Text.printable(found.get(i).file().toString()) + " is too deep in its folder.",
                        "Leave out --keep-names, or pack the folder into an archive.");
        }
        return files;
    }
}
