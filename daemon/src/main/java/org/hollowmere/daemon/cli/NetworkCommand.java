package org.hollowmere.daemon.cli;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.Draft;
import org.hollowmere.core.networkfile.KeeperKey;
import org.hollowmere.core.networkfile.Listing;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "network",
        description = {
            "Make, sign and check a network file, which tells programs how to join a network.",
            "Each keeper runs `init` once. For each edition one runs `draft`, and enough of them `sign`."
        },
        subcommands = NetworkCommand.Publish.class)
final class NetworkCommand {
    private static final int MAX_KEY_FILE = 4_096;
    private static final String NEW_FILE = "Name a file that does not exist yet, on a disk that has room.";

    private final Crypto crypto = new SodiumCrypto();

    @Command(
            name = "init",
            description = {
                "Make a keeper's secret key, and write its public key to KEY.pub.",
                "It is encrypted with the passphrase that you give when asked, or in " + KeysCommand.PASSPHRASE + "."
            })
    void init(
            @Parameters(paramLabel = "KEY", description = "The new file.") Path file,
            // Saves a passphrase. Off because whoever finds the file can sign as this keeper. Turn it on for a key on
            // an
            // encrypted disk, or a test. See journal/decisions/network-file.md.
            @Option(names = "--plain", description = "Do not encrypt it.") boolean plain,
            @Mixin Output output)
            throws Problem {
        Path publicFile = Path.of(file + ".pub");
        for (Path each : List.of(file, publicFile)) {
            if (Files.exists(each)) throw new Problem(each + " exists already, and was left as it is.", NEW_FILE);
        }
        Seed seed = Seed.generate(new SecureRandom());
        byte[] secret = FileFormat.KEEPER_KEY.wrap(seed.reveal());
        if (!plain) secret = SealedKeys.seal(secret, KeysCommand.newPassphrase(file));
        String publicKey = KeeperKey.of(crypto.signer(seed.reveal())).text(crypto);
        try {
            PrivateFiles.createAnywhere(file, secret);
            Files.writeString(publicFile, publicKey + "\n", CREATE_NEW);
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, NEW_FILE);
        }
        output.progress("Keep " + file + " to yourself. Give " + publicFile + " to the other keepers. It says:");
        output.show(Json.object("keeper", publicKey), publicKey);
    }

    @Command(
            name = "draft",
            description = "Write the next network file, with no signatures yet. It needs no secret key.")
    void draft(
            @Parameters(paramLabel = "FILE", description = "The new file.") Path file,
            @Mixin DraftOptions options,
            @Mixin Output output)
            throws Problem {
        Draft draft = options.draft();
        try {
            Files.writeString(file, draft.toText(), CREATE_NEW);
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, NEW_FILE);
        }
        show(draft, output);
    }

    @Command(
            name = "sign",
            description = {"Show a draft, and add your signature to it.", "With enough of them, it is the network file."
            })
    void sign(
            @Parameters(paramLabel = "FILE", description = "The draft, which is changed in place.") Path file,
            @Option(names = "--key", required = true, paramLabel = "KEY", description = "Your secret key.") Path key,
            @Mixin Output output)
            throws Problem {
        Draft draft = readDraft(file);
        var report = new DraftReport(draft);
        System.err.println(report.forPeople());
        if (report.hasExpired())
            throw new Problem(
                    "It has expired, so it was not signed.", "Check this computer's date, or make a new draft.");
        try {
            var signed = new DraftReport(draft.signedBy(signer(key)));
            replace(file, signed.draft().toText());
            output.show(signed.forPrograms(), "Signed. " + signed.state());
        } catch (Malformed e) {
            throw new Problem(
                    file + " was not signed: " + e.getMessage() + ".", "Compare " + key + ".pub with its keepers.");
        }
    }

    @Command(name = "show", description = "Show all that a network file or a draft says, and who has signed it.")
    void show(@Parameters(paramLabel = "FILE") Path file, @Mixin Output output) throws Problem {
        show(readDraft(file), output);
    }

    @Command(name = "check", description = "Check that the keepers have listed these packages or pages.")
    void check(
            @Parameters(paramLabel = "DOWNLOAD", arity = "1..*") List<Path> downloads,
            @Option(
                            names = "--network",
                            paramLabel = "FILE",
                            description =
                                    "The newest network file. It must be of the keepers of the one that came with the program.")
                    @Nullable
                    Path named,
            @Option(
                            names = "--fingerprint",
                            paramLabel = "TEXT",
                            description =
                                    "The network's fingerprint, from someone you trust. Needed if the program came with no network file.")
                    @Nullable
                    String fingerprint,
            @Mixin Output output)
            throws Problem {
        Optional<NetworkFile> packaged = NetworkFiles.packaged();
        NetworkFile file = NetworkFiles.choose(packaged, Optional.empty(), named, false, System.err::println)
                .orElseThrow(() -> new Problem("This program came with no network file.", "Name one with --network."));
        // Anyone can found a network, and sign anything as its keepers.
        if (fingerprint == null && packaged.isEmpty()) {
            throw new Problem(
                    "This program came with no network file, so nothing shows that this one is not a forger's.",
                    "Get the network's fingerprint from someone you trust, and give it with --fingerprint.");
        }
        if (fingerprint != null && !Pasted.token(fingerprint).equalsIgnoreCase(file.fingerprint())) {
            throw new Problem(
                    "The network file has another fingerprint, so it is forged or of another network.",
                    "Do not run what came with it.");
        }
        String getNewest = "Get the newest network file from a mirror, and name it with --network.";
        try {
            file.checkUnexpired(System.currentTimeMillis());
        } catch (Malformed e) {
            throw new Problem("The network file vouches for nothing: " + e.getMessage() + ".", getNewest);
        }
        for (Path download : downloads) {
            String hash = DraftOptions.describe(download).sha256();
            Listing.Download listed = file.listing().downloads().stream()
                    .filter(it -> it.sha256().equals(hash))
                    .findFirst()
                    .orElseThrow(() -> new Problem(
                            "Edition %s of the network file does not list %s. Do not run it."
                                    .formatted(file.edition(), Text.printable(download.toString())),
                            "It is damaged, forged, or of another date. " + getNewest));
            output.show(
                    Json.object("file", download.toString(), "listed_as", listed.name(), "network", file.fingerprint()),
                    "%s is %s, as the keepers of network %s signed it."
                            .formatted(Text.printable(download.toString()), listed.name(), file.fingerprint()));
        }
    }

    @Command(
            name = "publish",
            description = "Hand a signed file to a running relay, which passes it on to the whole network.")
    static final class Publish extends ClientCommand {
        @Parameters(paramLabel = "FILE")
        private Path file = Path.of("");

        @Override
        void talkTo(Client router) throws IOException, Problem {
            Fields taken = Client.await(router.request(
                    "network_file", "file", NetworkFiles.read(file).toText()));
            String then =
                    router.status().flag("listed") ? "and passes it on." : "but is no relay, so it passes nothing on.";
            output.show(taken.all(), "The router has edition " + taken.text("edition") + ", " + then);
        }
    }

    private static void show(Draft draft, Output output) throws Problem {
        var report = new DraftReport(draft);
        output.show(report.forPrograms(), report.forPeople() + "\n" + report.state());
    }

    private Draft readDraft(Path file) throws Problem {
        try {
            return Draft.parse(NetworkFiles.text(file), crypto);
        } catch (Malformed e) {
            throw NetworkFiles.refusal(file, e);
        }
    }

    private Crypto.Signer signer(Path key) throws Problem {
        String hint = "Name the file that `hollowmere network init` wrote, without .pub.";
        try {
            byte[] seed = FileFormat.KEEPER_KEY.unwrap(KeysCommand.unsealed(SmallFiles.read(key, MAX_KEY_FILE)));
            if (seed.length != Seed.SIZE) throw new Malformed("it has the wrong length");
            return crypto.signer(seed);
        } catch (IOException e) {
            throw Problem.cannot("read " + key, e, hint);
        } catch (Malformed e) {
            throw new Problem(key + " is not a keeper's secret key: " + e.getMessage() + ".", hint);
        }
    }

    /** A full disk must not lose the other keepers' signatures. The file is public, so it gets the usual permissions. */
    private static void replace(Path file, String text) throws Problem {
        Path next = file.resolveSibling("." + UUID.randomUUID());
        try {
            try {
                PrivateFiles.publish(Files.writeString(next, text, CREATE_NEW), file);
            } finally {
                Files.deleteIfExists(next);
            }
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, "It is as it was. Copy it to a folder that you can write to.");
        }
    }
}
