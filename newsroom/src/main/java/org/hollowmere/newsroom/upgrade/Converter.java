package org.hollowmere.newsroom.upgrade;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;

/** Reads what earlier releases stored, for hosts, administrators and desks. */
public interface Converter {
    /** What an earlier release has left in a host's folder, if anything. */
    interface EarlierHost {
        void importMail(Importer importer) throws IOException;

        /** Empty unless it is the request of {@link #askHosts}. */
        Optional<byte[]> answer(byte[] request, boolean hasRoster);
    }

    /**
     * What the hosts held before they were upgraded.
     *
     * @param prekeys so that sources can write before any desk has been opened
     * @param isWhole whether at most one of the old hosts lacks its disk, so that no confirmed mail can be missing
     * @param isOver whether a migration has been published already, perhaps from another copy of the folder
     */
    record Handover(List<WeeklyPrekey> prekeys, boolean isWhole, boolean isOver) {
        public static final Handover NONE = new Handover(List.of(), true, false);
    }

    /** Reads a key of today too. An earlier one names no seat. */
    SeatKey parseHostKey(String text) throws Malformed;

    /** Quick at any size. It fails, and changes nothing, if the folder is plainly another newsroom's or version's. */
    EarlierHost openHost(Path folder, NewsroomId newsroom) throws IOException;

    /** If a file with the hosts' roster is given, that is migrated in place of the folder's newest. */
    EarlierFolder readFolder(Path folder, Optional<Path> published) throws Problem;

    /**
     * For the first {@code publish} after {@code migrate}. It fails unless the hosts all answer, and have the roster that was migrated.
     *
     * @param origin of the founding that is about to be published
     * @param saveAs where the hosts' roster is put, if it is another
     */
    Handover askHosts(RpcTransport network, View seats, long origin, Path saveAs)
            throws Problem, InterruptedIOException;

    EarlierDesk desk();
}
