package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hollowmere.client.Json;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.share.Fetcher;
import org.hollowmere.daemon.share.ShareLink;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = {
            "Fetch the files of a link that `hollowmere share` printed. Nothing needs to be running.",
            "If it is interrupted, run it again with the same --to."
        })
final class GetCommand implements Callable<Integer> {
    private static final int MAX_LINK_FILE = 4_096;

    @Parameters(paramLabel = "LINK", description = "The link, or a file that holds it.")
    private String link = "";

    @Option(
            names = "--to",
            paramLabel = "DIR",
            description = "Where to save the files (default: here). Nothing there is replaced.")
    private Path target = Path.of(".");

    @Mixin
    private JoinOptions join = new JoinOptions();

    @Mixin
    private SmallNetworkOption smallNetwork = new SmallNetworkOption();

    @Mixin
    private Output output = new Output();

    @Override
    public Integer call() throws Problem, IOException, InterruptedException {
        ShareLink parsed = link();
        BootstrapOptions joining = join.joining();
        ClientRouter.checkCards(joining);
        try (var fetcher = new Fetcher(parsed, target, ProgressLines.ofShare(output, "Fetched"))) {
            output.progress(Text.of("connecting"));
            for (Path saved : fetcher.fetch(joining, () -> smallNetwork.requireConsent(joining)))
                output.show(Json.object("saved", saved.toString()), saved.toString());
        }
        return 0;
    }

    private ShareLink link() throws Problem {
        String hint = "Give the line that `hollowmere share` printed, or a file that holds it.";
        try {
            boolean isLink = link.toLowerCase(Locale.ROOT).contains("hollowmere-share");
            return ShareLink.parse(
                    isLink ? link : new String(SmallFiles.read(Converters.path(link), MAX_LINK_FILE), ISO_8859_1));
        } catch (Malformed e) {
            throw new Problem("That is not a link to a share: " + e.getMessage() + ".", hint);
        } catch (IOException _) {
            throw new Problem("That is neither a link to a share nor a file that can be read.", hint);
        }
    }
}
