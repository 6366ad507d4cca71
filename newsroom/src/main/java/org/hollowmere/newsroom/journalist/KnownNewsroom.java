package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.Optional;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.upgrade.OldRoster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Standing;

/** What a desk remembers of its newsroom between checks: the roster, who holds the seats, and the last break in the hosts' service. */
record KnownNewsroom(JournalistStore desk, HostGroup hosts) {
    /** A new desk has had no mail, so no earlier break concerns it. */
    static void create(Vault vault) throws IOException {
        vault.put(
                Vault.Kind.UNBROKEN_SINCE,
                null,
                out -> out.i64(Platform.current().wallClock()));
    }

    void load() throws IOException {
        View empty = View.empty(hosts.newsroom().group());
        desk.vault().get(Vault.Kind.VIEW, null, in -> View.read(in, empty)).ifPresent(hosts.client()::learn);
        desk.vault().get(Vault.Kind.ROSTER_ENTRIES, null, Roster::read).ifPresent(hosts::learn);
    }

    /** Addresses that the desk's own invitation lacks are asked until they answer, or the hosts that it knows do. */
    void findHosts() throws Problem, IOException {
        Optional<Invitation> newer = desk.newerInvitation();
        if (newer.isPresent() && hosts.follow(newer.get().hosts())) {
            saveView();
            desk.vault().delete(Vault.Kind.INVITATION, null);
        }
        if (!hosts.client().view().runs().isEmpty()) return;
        Optional<OldRoster> old = desk.vault().get(Vault.Kind.ROSTER, null, OldRoster::read);
        if (old.isPresent()
                && !old.get().hosts().equals(desk.profile().invitation().hosts()))
            hosts.follow(old.get().hosts());
    }

    void save(Roster roster) throws Problem, IOException {
        Vault vault = desk.vault();
        Roster kept = roster.withoutSpentRenewals(hosts.today().earliest());
        vault.transaction(() -> {
            saveView();
            vault.put(Vault.Kind.ROSTER_ENTRIES, null, kept::write);
            for (Vault.Kind kind : Vault.OBSOLETE) vault.deleteAll(kind);
        });
    }

    /**
     * Warns once of each time that the hosts may have lost confirmed mail. After one outage each host has a time of its own,
     * so the latest is remembered, unless a liar has put it in the future.
     */
    void noticeBreak(Quorum quorum) throws Problem, IOException {
        long now = hosts.now();
        long known = desk.vault()
                .get(Vault.Kind.UNBROKEN_SINCE, null, WireReader::i64)
                .orElse(0L);
        long latest = Math.min(known, now);
        if (quorum.agreedBreak().orElse(0) > latest) {
            desk.warnings().raise(StoredWarnings.Topic.MAY_HAVE_LOST);
            latest = Math.min(
                    now,
                    quorum.standings().values().stream()
                            .mapToLong(Standing::unbrokenSince)
                            .max()
                            .orElseThrow());
        }
        long told = latest;
        if (told != known) desk.vault().put(Vault.Kind.UNBROKEN_SINCE, null, out -> out.i64(told));
    }

    private void saveView() throws IOException {
        desk.vault().put(Vault.Kind.VIEW, null, hosts.client().view()::write);
    }
}
