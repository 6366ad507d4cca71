package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.LogFetcher;
import org.hollowmere.node.problem.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the hosts have lost every copy of some mail, or may have. It is certain if they have neither the last
 * letter that this desk fetched nor its tombstone, and possible whenever their epoch has changed.
 */
final class LostMailDetector {
    private record Canary(ItemId item, int expires) {
        static Canary read(WireReader in) throws Malformed {
            return new Canary(ItemId.read(in), Encoding.number(in));
        }

        void write(WireWriter out) {
            out.bytes(item.reveal()).u32(expires);
        }
    }

    private final Vault vault;
    private final HostGroup hosts;
    private final StoredWarnings warning;

    LostMailDetector(Vault vault, HostGroup hosts, StoredWarnings warning) {
        this.vault = vault;
        this.hosts = hosts;
        this.warning = warning;
    }

    /** A change of epoch is found only once, so the warning is stored before the new epoch is. */
    void checkEpoch(LogFetcher.Outcome fetched) throws IOException {
        Optional<Long> known = vault.get(Vault.Kind.EPOCH, hosts.newsroom(), WireReader::i64);
        // Until every host has caught up, the epoch may change again.
        boolean isNew = known.isEmpty() ? fetched.epoch() != 0 : fetched.isComplete() && fetched.epoch() != known.get();
        if (!isNew) return;
        if (known.isPresent()) warning.raise(StoredWarnings.Topic.MAY_HAVE_LOST);
        vault.put(Vault.Kind.EPOCH, hosts.newsroom(), out -> out.i64(fetched.epoch()));
    }

    /** The canary is replaced only once it has been checked, or a newer letter would hide the loss. */
    void afterFetch(@Nullable Item lastFetched, boolean complete) throws IOException, Problem {
        Canary canary =
                vault.get(Vault.Kind.CANARY, hosts.newsroom(), Canary::read).orElse(null);
        // A host's day can be ahead of ours.
        if (canary != null && canary.expires > hosts.today().latest() + 1 && !(complete && check(canary))) return;
        if (lastFetched == null) return;
        var next = new Canary(lastFetched.id(), lastFetched.header().expires());
        vault.put(Vault.Kind.CANARY, hosts.newsroom(), next::write);
    }

    /** False if that needs an answer from a host that gave none. */
    private boolean check(Canary canary) throws IOException {
        Map<Address, Response> answers;
        try {
            answers = hosts.askAll(host -> host.ask(new Request.GetProgress(canary.item)));
        } catch (Problem _) {
            return false;
        }
        if (!answers.values().stream().allMatch(new Response.Refused(Response.Refusal.NOT_HELD)::equals)) return true;
        if (!answers.keySet().containsAll(hosts.addresses())) return false;
        warning.raise(StoredWarnings.Topic.LOST);
        vault.delete(Vault.Kind.CANARY, hosts.newsroom());
        return true;
    }
}
