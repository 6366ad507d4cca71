package org.hollowmere.daemon.cli;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.Draft;
import org.hollowmere.core.networkfile.KeeperKey;
import org.hollowmere.core.networkfile.Keepers;
import org.hollowmere.core.networkfile.Listing;
import org.hollowmere.core.tunnel.relay.Relay;

/** All that a network file or a draft says, since a keeper must see what they sign. */
record DraftReport(Draft draft) {
    Map<String, Object> forPrograms() {
        Listing listing = draft.listing();
        Map<String, Object> report = Json.object(
                "network", draft.fingerprint(), "edition", draft.edition().toString());
        report.put("expires", expiry());
        report.put("expired", hasExpired());
        report.put("complete", draft.lacking() + draft.lackingOfFormer() == 0);
        report.put("threshold", draft.keepers().threshold());
        report.put(
                "keepers",
                draft.keepers().keys().stream()
                        .map(key -> Json.object("key", text(key), "signed", draft.isSignedBy(key)))
                        .toList());
        report.put("newest_version", listing.newestVersion());
        report.put("cards", listing.cards().stream().map(RouterInfo::revealText).toList());
        report.put("bridges", listing.bridges());
        report.put("mirrors", listing.mirrors());
        report.put(
                "downloads",
                listing.downloads().stream()
                        .map(it -> Json.object("name", it.name(), "size", it.size(), "sha256", it.sha256()))
                        .toList());
        return report;
    }

    String forPeople() {
        Listing listing = draft.listing();
        var lines = new ArrayList<String>();
        add(lines, "Network", List.of(draft.fingerprint()));
        add(
                lines,
                "Edition",
                List.of(draft.edition() + (hasExpired() ? ", which EXPIRED at " : ", good until ") + expiry()));
        add(
                lines,
                "Threshold",
                List.of(draft.keepers().threshold() + " of these keepers"
                        + draft.formerKeepers().map(DraftReport::change).orElse("")));
        add(
                lines,
                "Keeper",
                draft.keepers().keys().stream()
                        .map(key -> text(key) + (draft.isSignedBy(key) ? "  signed" : ""))
                        .toList());
        if (!listing.newestVersion().isEmpty()) add(lines, "Newest", List.of(listing.newestVersion()));
        add(
                lines,
                "Relay",
                listing.cards().stream()
                        .map(card -> Relay.describe(card.contact().endpoint()) + "  " + card.revealText())
                        .toList());
        add(lines, "Bridge", listing.bridges());
        add(lines, "Mirror", listing.mirrors());
        add(
                lines,
                "Download",
                listing.downloads().stream()
                        .map(it -> it.sha256() + "  " + it.name())
                        .toList());
        return String.join("\n", lines);
    }

    /** What it still needs. */
    String state() {
        var needs = new ArrayList<String>();
        if (draft.lacking() > 0) needs.add(draft.lacking() + " more of its keepers");
        if (draft.lackingOfFormer() > 0) needs.add(draft.lackingOfFormer() + " more of its former keepers");
        return needs.isEmpty() ? "It has enough signatures." : String.join(", and ", needs) + " must sign it.";
    }

    boolean hasExpired() {
        return draft.listing().expiresAt() <= System.currentTimeMillis();
    }

    private static String change(Keepers former) {
        return ". THIS CHANGES THE KEEPERS, from " + former.threshold() + " of "
                + former.keys().size();
    }

    private String expiry() {
        return Instant.ofEpochMilli(draft.listing().expiresAt())
                .truncatedTo(ChronoUnit.SECONDS)
                .toString();
    }

    private static String text(KeeperKey key) {
        return key.text(new SodiumCrypto());
    }

    private static void add(List<String> lines, String heading, List<String> values) {
        values.forEach(value -> lines.add("%-10s %s".formatted(heading, value)));
    }
}
