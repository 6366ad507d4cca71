package org.hollowmere.node.network;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.networkfile.Versions;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The newest network file that a program has, which outlasts each of its routers. Any thread may use it. */
public final class KnownNetwork {
    /** For a program that has only contact cards. */
    public static final KnownNetwork NONE = new KnownNetwork(Optional.empty(), List.of(), "", User.ABSENT);

    /** Whoever runs the program. */
    public interface User {
        User ABSENT = new User() {};

        /** Whether a mirror may be asked, in spite of that warning. */
        default boolean allowsMirror(String warning) {
            return false;
        }

        default void tell(String notice) {}
    }

    private final AtomicReference<@Nullable NetworkFile> newest;
    private final List<Mirror> namedMirrors;
    private final String version;
    private final User user;
    private Predicate<NetworkFile> store = _ -> true;
    private @Nullable NetworkFile stored;

    /** The network's time when a router last knew it. This computer's clock is never used to warn. */
    private volatile long networkTime;

    /**
     * @param namedMirrors if there are any, they take the place of the file's
     * @param version this program's
     */
    public KnownNetwork(Optional<NetworkFile> file, List<Mirror> namedMirrors, String version, User user) {
        newest = new AtomicReference<>(file.orElse(null));
        this.namedMirrors = List.copyOf(namedMirrors);
        this.version = version;
        this.user = user;
    }

    /** What a user should know about that file, at that time. */
    public static List<String> notices(NetworkFile file, String version, long now) {
        var notices = new ArrayList<String>();
        String newestVersion = file.listing().newestVersion();
        if (Versions.isNewer(newestVersion, version))
            notices.add(Text.of("network_newer_version", newestVersion, version));
        if (file.hasExpired(now)) notices.add(Text.of("network_expired", file.expiryDate()));
        return notices;
    }

    public Optional<NetworkFile> file() {
        return Optional.ofNullable(newest.get());
    }

    /** Those of an expired file too: they are no worse than a bootstrap list, which has no date. */
    public List<RouterInfo> cards() {
        return file().map(file -> file.listing().cards()).orElse(List.of());
    }

    public List<String> notices() {
        return file().map(file -> notices(file, version, networkTime)).orElse(List.of());
    }

    public void tellNotices() {
        notices().forEach(user::tell);
    }

    public void onNetworkTime(long now) {
        if (newest.get() != null) networkTime = now;
    }

    /** Hands {@code disk} the file now, and each newer one. It answers whether it has stored it. */
    public synchronized void keepIn(Predicate<NetworkFile> disk) {
        if (newest.get() == null) return;
        store = disk;
        save();
    }

    /** Hands the disk the newest file, unless it has stored that. */
    public synchronized void save() {
        NetworkFile file = newest.get();
        if (file != null && !file.equals(stored) && store.test(file)) stored = file;
    }

    /** Has that router keep the file up to date. Call it on the router's thread, or before that starts. */
    public void handTo(Router router) {
        file().ifPresent(file -> router.networkFile().pin(file, newer -> {
            take(newer);
            Thread.startVirtualThread(this::save);
        }));
    }

    public boolean hasMirrors() {
        return !mirrors().isEmpty();
    }

    /** What to show before a mirror is asked. */
    public String mirrorWarning() {
        return Text.of(
                "mirror_warning",
                String.join(
                        ", ", mirrors().stream().map(Mirror::host).distinct().toList()));
    }

    public boolean userAllowsMirror() {
        return hasMirrors() && user.allowsMirror(mirrorWarning());
    }

    /**
     * Asks the mirrors in random order, until one has a newer file. Call it only with the user's consent. No router has told it
     * the time, so expiry is judged by this computer's clock.
     */
    public void refreshFromMirror() throws Problem {
        NetworkFile held = file().orElseThrow(() -> Text.problem("mirror_without_file"));
        var mirrors = new ArrayList<>(mirrors());
        Collections.shuffle(mirrors);
        var causes = new ArrayList<String>();
        for (Mirror mirror : mirrors) {
            try {
                NetworkFile offered = NetworkFile.parse(mirror.fetch(Mirror.TIMEOUT), new SodiumCrypto());
                held.checkSuccessor(offered, System.currentTimeMillis());
                if (offered.isNewerThan(held)) {
                    take(offered);
                    save();
                    return;
                }
                causes.add(Text.of("mirror_nothing_newer", mirror.host()));
            } catch (IOException e) {
                causes.add(Text.of("mirror_unreachable", mirror.host(), Text.firstLine(Problem.describe(e), 200)));
            } catch (Malformed e) {
                causes.add(Text.of("mirror_refused", mirror.host(), e.getMessage()));
            }
        }
        throw Text.problem("mirror_failed", String.join(" ", causes));
    }

    private void take(NetworkFile file) {
        newest.updateAndGet(held -> held == null || file.isNewerThan(held) ? file : held);
    }

    private List<Mirror> mirrors() {
        if (!namedMirrors.isEmpty()) return namedMirrors;
        var listed = new ArrayList<Mirror>();
        for (String address : file().map(file -> file.listing().mirrors()).orElse(List.of())) {
            try {
                listed.add(Mirror.parse(address));
            } catch (Malformed _) {
                // A later release may know other kinds.
            }
        }
        return listed;
    }
}
