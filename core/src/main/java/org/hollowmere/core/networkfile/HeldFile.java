package org.hollowmere.core.networkfile;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** The newest network file that one router has. A router that was given none takes none, and sends nothing about it. */
public final class HeldFile {
    private final Crypto crypto;
    private @Nullable NetworkFile file;
    private Consumer<NetworkFile> store = _ -> {};
    private Runnable onChanged = () -> {};
    private long refused;
    private boolean isFetchDue;

    public HeldFile(Crypto crypto) {
        this.crypto = crypto;
    }

    /** From now on the router keeps this file up to date, and hands each newer one to {@code store}, which must not block. */
    public void pin(NetworkFile trusted, Consumer<NetworkFile> store) {
        file = trusted;
        this.store = store;
        onChanged.run();
    }

    public @Nullable NetworkFile file() {
        return file;
    }

    /** None if it has expired, or if the router cannot tell. */
    public byte[] bytesToPassOn(NetworkTime time) {
        return file == null || !time.isSynchronised() || file.hasExpired(time.now()) ? new byte[0] : file.toBytes();
    }

    /** For the one part of the router that exchanges files. It replaces any earlier listener. */
    public void onChanged(Runnable listener) {
        onChanged = listener;
    }

    /** Whether an unlisted router should fetch it now, for which that needs a destination. */
    public boolean isFetchDue() {
        return isFetchDue;
    }

    public void setFetchDue(boolean isDue) {
        isFetchDue = isDue;
    }

    /** Takes the file if it is newer, and refuses it with the cause unless it is that or the same. */
    public void offer(NetworkFile offered, long now) throws Malformed {
        if (file == null) throw new Malformed("this router was started with no network file, so it knows no keepers");
        file.checkSuccessor(offered, now);
        if (!offered.isNewerThan(file)) return;
        file = offered;
        store.accept(offered);
        onChanged.run();
    }

    /**
     * Takes another router's bytes, and says whether they are an unexpired file of this network. An older one counts, so that
     * what the asker does next does not show which edition it has.
     */
    public boolean onFetched(byte[] bytes, NetworkTime time) {
        if (file == null || !time.isSynchronised()) return false;
        try {
            NetworkFile fetched = Arrays.equals(bytes, file.toBytes()) ? file : NetworkFile.read(bytes, crypto);
            file.checkSameNetwork(fetched);
            fetched.checkUnexpired(time.now());
            if (fetched.isNewerThan(file)) offer(fetched, time.now());
            return true;
        } catch (Malformed _) {
            refused++;
            return false;
        }
    }

    public void addCounters(Map<String, Long> into) {
        if (file != null) into.put("network_files_refused", refused);
    }
}
