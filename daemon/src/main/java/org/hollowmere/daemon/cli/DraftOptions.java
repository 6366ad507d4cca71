package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.Draft;
import org.hollowmere.core.networkfile.KeeperKey;
import org.hollowmere.core.networkfile.Keepers;
import org.hollowmere.core.networkfile.Listing;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.networkfile.Versions;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.node.bridge.BridgeCard;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.Mirror;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code network draft} puts in a file. Whatever is not given is as in the file before. */
final class DraftOptions {
    private static final int MAX_DAYS = 366;
    private static final int MAX_PUBLIC_KEY_FILE = 4_096;
    private static final Listing EMPTY = new Listing(0, 0, "", List.of(), List.of(), List.of(), List.of());

    enum Part {
        BRIDGES,
        MIRRORS,
        DOWNLOADS,
        NEWEST
    }

    @Option(
            names = "--after",
            paramLabel = "FILE",
            description =
                    "The newest network file, from which all that is not given is taken. Without it, a network is founded.")
    private @Nullable Path after;

    @Option(
            names = "--keeper",
            paramLabel = "KEY.pub",
            description = "A keeper's public key, or its file. Give it once for each, including those who stay.")
    private List<String> keepers = new ArrayList<>();

    @Option(
            names = "--threshold",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "How many keepers must sign (default: most of them, and no fewer than before).")
    private @Nullable Integer threshold;

    @Option(names = "--cards", paramLabel = "FILE", description = "Relays' contact cards, one to a line.")
    private @Nullable Path cards;

    @Option(names = "--bridges", paramLabel = "FILE", description = "Cards of bridges that are to be public.")
    private @Nullable Path bridges;

    @Option(
            names = "--mirror",
            paramLabel = "URL",
            converter = Converters.MirrorAddress.class,
            description = "Where the newest file will always be on the web. Give it once for each.")
    private List<Mirror> mirrors = new ArrayList<>();

    @Option(
            names = "--newest",
            paramLabel = "VERSION",
            description = "The newest version of the program, such as 0.2.0.")
    private @Nullable String newest;

    @Option(
            names = "--download",
            paramLabel = "FILE",
            description = "A package or the page for browsers, whose hash is listed. Give it once for each.")
    private List<Path> downloads = new ArrayList<>();

    @Option(
            names = "--without",
            paramLabel = "PART",
            description = "Do not take over the bridges, mirrors, downloads or newest.")
    private List<Part> without = new ArrayList<>();

    @Option(
            names = "--days",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "For how long it is good, up to " + MAX_DAYS + " (default: ${DEFAULT-VALUE}).")
    private int days = 90;

    Draft draft() throws Problem {
        Crypto crypto = new SodiumCrypto();
        NetworkFile earlier = after == null ? null : NetworkFiles.read(after);
        try {
            if (earlier == null) return Draft.first(keepers(null, crypto), listing(1, EMPTY, crypto), crypto);
            Keepers next = keepers(earlier.signed().keepers(), crypto);
            long serial =
                    next.equals(earlier.signed().keepers()) ? earlier.listing().serial() + 1 : 1;
            return Draft.after(earlier, next, listing(serial, earlier.listing(), crypto), crypto);
        } catch (Malformed e) {
            throw new Problem("That makes no network file: " + e.getMessage() + ".", "Nothing was written.");
        }
    }

    static Listing.Download describe(Path file) throws Problem {
        try (var in = new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
            long size = in.transferTo(OutputStream.nullOutputStream());
            String hash = HexFormat.of().formatHex(in.getMessageDigest().digest());
            return new Listing.Download(String.valueOf(file.getFileName()), size, hash);
        } catch (IOException e) {
            throw Problem.cannot("read " + file, e, "Name a package, or the page for browsers.");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    private Keepers keepers(@Nullable Keepers earlier, Crypto crypto) throws Problem, Malformed {
        if (keepers.isEmpty() && earlier != null)
            return Keepers.of(earlier.keys(), requireNonNullElse(threshold, earlier.threshold()), crypto);
        if (keepers.size() < 2 && (keepers.isEmpty() || threshold == null)) {
            throw new Problem(
                    "A network needs several keepers, so that no one key can be stolen or lost with it.",
                    "Give --keeper for each, or --after with the last file. For one keeper alone, add --threshold 1.");
        }
        var keys = new ArrayList<KeeperKey>();
        for (String keeper : keepers) keys.add(publicKey(keeper, crypto));
        if (threshold != null) return Keepers.of(keys, threshold, crypto);
        int former = earlier == null ? 0 : earlier.threshold();
        if (former > keys.size()) {
            throw new Problem(
                    former + " keepers had to sign until now, and there would be only " + keys.size() + ".",
                    "Give --keeper for each who stays, or lower that number with --threshold.");
        }
        return Keepers.of(keys, Math.max(former, keys.size() / 2 + 1), crypto);
    }

    private static KeeperKey publicKey(String keyOrFile, Crypto crypto) throws Problem {
        String hint = "Give the file KEY.pub that `hollowmere network init KEY` wrote, or the line in it.";
        try {
            String text = keyOrFile.toLowerCase(Locale.ROOT).contains(KeeperKey.PREFIX)
                    ? keyOrFile
                    : new String(SmallFiles.read(Converters.path(keyOrFile), MAX_PUBLIC_KEY_FILE), ISO_8859_1);
            return KeeperKey.parse(Pasted.token(text).toLowerCase(Locale.ROOT), crypto);
        } catch (IOException e) {
            throw Problem.cannot("read " + keyOrFile, e, hint);
        } catch (Malformed e) {
            throw new Problem(keyOrFile + " is not a keeper's public key: " + e.getMessage() + ".", hint);
        }
    }

    private Listing listing(long serial, Listing earlier, Crypto crypto) throws Problem {
        if (days > MAX_DAYS)
            throw new Problem("A network file is good for at most " + MAX_DAYS + " days.", "Lower --days.");
        if (newest != null && !Versions.isVersion(newest))
            throw new Problem("--newest is not a version.", "Write it as `hollowmere --version` does, such as 0.2.0.");
        var described = new ArrayList<Listing.Download>();
        for (Path download : downloads) described.add(describe(download));
        List<String> addresses =
                mirrors.stream().map(mirror -> mirror.address().toString()).toList();
        return new Listing(
                serial,
                System.currentTimeMillis() + Duration.ofDays(days).toMillis(),
                requireNonNullElse(newest, without.contains(Part.NEWEST) ? "" : earlier.newestVersion()),
                checked(cards == null ? earlier.cards() : BootstrapFile.read(cards, crypto)),
                orEarlier(bridgeCards(), Part.BRIDGES, earlier.bridges()),
                orEarlier(addresses, Part.MIRRORS, earlier.mirrors()),
                orEarlier(described, Part.DOWNLOADS, earlier.downloads()));
    }

    /** A list that sources' programs would refuse is of no use. */
    private static List<RouterInfo> checked(List<RouterInfo> cards) throws Problem {
        boolean testnet = cards.stream()
                .noneMatch(card -> Internet.PUBLIC.mayDial(card.contact().endpoint()));
        try {
            ClientRouter.checkCards(new BootstrapOptions(
                    cards.stream().map(RouterInfo::revealText).toList(), testnet, 0));
        } catch (Problem _) {
            throw new Problem(
                    "A network file needs the contact cards of relays in at least three different subnets.",
                    "Name a file of them with --cards.");
        }
        PublishedCards.requireOneThatIsNoFarEnd(cards);
        return cards.stream().distinct().toList();
    }

    /** Without the file's proxy, whose line may have a password. */
    private List<String> bridgeCards() throws Problem {
        if (bridges == null) return List.of();
        return Bridges.read(bridges).revealLines().stream()
                .map(line -> line.toLowerCase(Locale.ROOT))
                .filter(line -> line.startsWith(BridgeCard.PREFIX))
                .toList();
    }

    private <T> List<T> orEarlier(List<T> given, Part part, List<T> earlier) {
        return !given.isEmpty() || without.contains(part) ? given : earlier;
    }
}
