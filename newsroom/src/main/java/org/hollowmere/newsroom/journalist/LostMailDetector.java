package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.rpc.Checkpoint;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.LogFetcher;

/** Warns when the hosts may have lost mail since the {@link Checkpoint} from before this desk's last complete fetch. */
final class LostMailDetector {
    /**
     * What the hosts said before a complete fetch, so that whatever it did not bring was stored later.
     *
     * @param runs empty if mail may be older than any that this desk has heard of
     */
    private record Saved(Roster roster, Map<Address, Long> runs) {
        static Saved read(WireReader in) throws Malformed {
            return new Saved(Roster.read(in), Checkpoint.readRuns(in));
        }

        void write(WireWriter out) {
            roster.write(out);
            Checkpoint.writeRuns(out, runs);
        }

        boolean mayHaveLost(Roster now, Map<Address, Lineage> lineages) {
            Roster.Terms then = roster.terms();
            return runs.isEmpty()
                    || new Checkpoint(then.number(), then.hosts(), runs)
                            .mayHaveLost(
                                    now, then.changes().missedOf(now.terms().changes()), lineages);
        }
    }

    private final JournalistStore desk;

    LostMailDetector(JournalistStore desk) {
        this.desk = desk;
    }

    /**
     * Before the first prekey is published, so that no letter to this desk is older than the checkpoint. If another copy of
     * the desk may have published one, it is too late for that, and the hosts may have lost the prekey with the letters.
     */
    void begin(DirectoryView view) throws IOException {
        if (load().isPresent()) return;
        KeyDirectory published = view.directory();
        boolean isTooLate = desk.keyring().isJustRestored()
                || published
                        .prekey(desk.profile().journalist().id(), view.week())
                        .isPresent();
        if (isTooLate) desk.vault().put(Vault.Kind.CHECKPOINT, null, new Saved(published.roster(), Map.of())::write);
        else save(view, Map.of());
    }

    /** The loss cannot be noticed from the new checkpoint, so the warning is stored first. */
    void afterFetch(DirectoryView before, LogFetcher.Outcome fetched) throws IOException {
        Saved last = load().orElseThrow(() -> new IOException("a record is missing"));
        if (last.mayHaveLost(before.directory().roster(), fetched.lineages()))
            desk.warnings().raise(StoredWarnings.Topic.MAY_HAVE_LOST);
        if (fetched.isComplete()) save(before, last.runs);
    }

    private Optional<Saved> load() throws IOException {
        return desk.vault().get(Vault.Kind.CHECKPOINT, null, Saved::read);
    }

    /** A host that was slow to give its directory keeps its earlier run. */
    private void save(DirectoryView view, Map<Address, Long> earlier) throws IOException {
        Roster roster = view.directory().roster();
        var runs = new LinkedHashMap<>(earlier);
        view.answers().forEach((host, answer) -> runs.put(host, answer.run()));
        runs.keySet().retainAll(roster.terms().hosts());
        desk.vault().put(Vault.Kind.CHECKPOINT, null, new Saved(roster, runs)::write);
    }
}
