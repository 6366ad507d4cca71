package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.LogFetcher;

/**
 * Notices when the hosts may have lost every copy of mail that two of them had signed for. For each pair of hosts, one of
 * the two must show a {@link Lineage} that goes back to a run which this desk saw before its last complete fetch. So one
 * hostile host can neither raise the warning by itself, nor hide what two others have lost.
 */
final class LostMailDetector {
    /** What the hosts said before a complete fetch, so that whatever it did not bring was stored later. */
    private record Checkpoint(Roster roster, Map<Address, Long> runs) {
        static Checkpoint read(WireReader in) throws Malformed {
            var checkpoint = new Checkpoint(Roster.read(in), new LinkedHashMap<>());
            Encoding.list(in, Roster.MAX_HOSTS, _ -> Map.entry(new Address(in.bytes(Id.SIZE)), in.i64()))
                    .forEach(host -> checkpoint.runs.put(host.getKey(), host.getValue()));
            return checkpoint;
        }

        void write(WireWriter out) {
            roster.write(out);
            Encoding.writeList(
                    out,
                    runs.entrySet(),
                    (host, _) -> out.bytes(host.getKey().reveal()).i64(host.getValue()));
        }

        boolean names(Address host) {
            return roster.terms().hosts().contains(host);
        }

        /** Whether the host still has all that it and its peer have both signed for since then. */
        boolean isKept(Address host, Address peer, Map<Address, Lineage> lineages) {
            Lineage lineage = lineages.get(host);
            if (lineage == null) return false;
            boolean addedAfterPeerLeft =
                    names(peer) && !names(host) && !lineage.firstHosts().contains(peer);
            List<Long> since = lineage.runsWith(peer);
            return addedAfterPeerLeft
                    || since.contains(Lineage.BEGINNING)
                    || since.contains(runs.get(host))
                    || since.contains(runs.get(peer));
        }
    }

    private final JournalistStore desk;

    LostMailDetector(JournalistStore desk) {
        this.desk = desk;
    }

    /** Before the first prekey is published, so that no letter to this desk is older than the checkpoint. */
    void begin(DirectoryView view) throws IOException {
        if (load().isEmpty()) save(view, Map.of());
    }

    /** The loss cannot be noticed from the new checkpoint, so the warning is stored first. */
    void afterFetch(DirectoryView before, LogFetcher.Outcome fetched) throws IOException {
        Checkpoint last = load().orElseThrow(() -> new IOException("a record is missing"));
        if (mayHaveLost(last, before.directory().roster(), fetched.lineages()))
            desk.warnings().raise(StoredWarnings.Topic.MAY_HAVE_LOST);
        if (fetched.isComplete()) save(before, last.runs);
    }

    /** A host that is in the roster and has not answered may yet vouch for its pairs. */
    private static boolean mayHaveLost(Checkpoint last, Roster roster, Map<Address, Lineage> lineages) {
        var hosts = new LinkedHashSet<>(last.roster.terms().hosts());
        hosts.addAll(lineages.keySet());
        Changes changes = roster.terms().changes();
        for (Changes.Change change : last.roster.terms().changes().missedOf(changes)) {
            if (change.kind() == Changes.Kind.HOST_REMOVED) hosts.add((Address) change.subject());
        }
        // Any two changes that are not listed may have added a host and removed it again.
        int unseen = (changes.since() - last.roster.terms().number()) / 2;
        boolean alone = hosts.size() == 1 && roster.terms().hosts().size() == 1;
        hosts.removeIf(host -> roster.terms().hosts().contains(host) && !lineages.containsKey(host));
        for (Address host : hosts) {
            Lineage lineage = lineages.get(host);
            if (lineage != null && Long.valueOf(lineage.run()).equals(last.runs.get(host))) continue;
            if (alone || unseen > 0) return true;
            for (Address peer : hosts) {
                boolean kept = last.isKept(host, peer, lineages) || last.isKept(peer, host, lineages);
                if (!kept && !peer.equals(host)) return true;
            }
        }
        return unseen > 1;
    }

    private Optional<Checkpoint> load() throws IOException {
        return desk.vault().get(Vault.Kind.CHECKPOINT, null, Checkpoint::read);
    }

    /** A host that was slow to give its directory keeps its earlier run. */
    private void save(DirectoryView view, Map<Address, Long> earlier) throws IOException {
        Roster roster = view.directory().roster();
        var runs = new LinkedHashMap<>(earlier);
        view.answers().forEach((host, answer) -> runs.put(host, answer.run()));
        runs.keySet().retainAll(roster.terms().hosts());
        desk.vault().put(Vault.Kind.CHECKPOINT, null, new Checkpoint(roster, runs)::write);
    }
}
