package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.rpc.RpcTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once this host has left the roster, gives the present hosts what they lack of its mail, as in hinted handoff. It may have
 * been dropped while it was silent, and have confirmed more before it heard of that. It pays like any stranger, so a seized
 * host gains nothing by this.
 */
final class Forwarder {
    private static final Logger LOG = LoggerFactory.getLogger("host");
    private static final Response DELETED = new Response.Refused(Response.Refusal.DELETED);

    private final StoragePolicy storage;
    private final HostStore store;
    private final Runnable onDone;
    private final Signal due = Signal.raised();

    /** The position in the log up to which the present hosts have everything. */
    private volatile long forwardedUpTo;

    Forwarder(StoragePolicy storage, Runnable onDone) {
        this.storage = storage;
        this.onDone = onDone;
        store = storage.store();
    }

    void onChange() {
        if (isRemoved()) due.raise();
    }

    boolean isDone() throws IOException {
        return store.allChanges(forwardedUpTo).isEmpty();
    }

    void run(RpcTransport network) {
        try {
            while (true) {
                due.await(network.timeouts().response());
                try {
                    if (isRemoved() && !isDone()) forwardLog(network);
                } catch (IOException | Problem e) {
                    LOG.debug("Cannot forward mail to the present hosts: {}", e.getMessage());
                }
            }
        } catch (InterruptedException _) {
            // The host is stopping.
        }
    }

    private boolean isRemoved() {
        return !storage.directory()
                .roster()
                .terms()
                .hosts()
                .contains(storage.key().address());
    }

    /** Files go first, or a desk would be told that a letter has lost them. */
    private void forwardLog(RpcTransport network) throws IOException, Problem {
        Roster roster = storage.directory().roster();
        var hosts = new HostGroup(
                network, new Invitation(roster.newsroom(), roster.terms().hosts(), List.of()));
        var _ = hosts.learn(storage.directory());
        boolean all = true;
        long end = Long.MAX_VALUE;
        for (boolean files : List.of(true, false)) {
            long position = forwardedUpTo;
            while (true) {
                List<HostStore.Change> page = store.allChanges(position);
                if (page.isEmpty()) break;
                all &= forward(
                        page.stream().filter(row -> (row.chunks() > 0) == files).toList(), hosts);
                position = page.getLast().position();
            }
            end = Math.min(end, position);
        }
        if (!all) return;
        forwardedUpTo = end;
        onDone.run();
    }

    /** Says whether enough hosts now have them all. */
    private boolean forward(List<HostStore.Change> rows, HostGroup hosts) throws IOException, Problem {
        if (rows.isEmpty()) return true;
        Map<Address, List<Response>> answers = hosts.askAll(host -> {
            List<Response> progress = new ArrayList<>();
            host.askEach(rows, row -> new Request.GetProgress(row.item()), (_, each) -> progress.add(each));
            return progress;
        });
        boolean all = hosts.areEnough(answers.keySet());
        var tombstones = new ArrayList<Tombstone>();
        for (int i = 0; i < rows.size(); i++) {
            Deletion deletion = rows.get(i).deletion();
            var holders = new ArrayList<Address>();
            for (Map.Entry<Address, List<Response>> answer : answers.entrySet()) {
                Response progress = answer.getValue().get(i);
                if (progress.equals(DELETED) || (deletion == null && hasReceipt(progress)))
                    holders.add(answer.getKey());
            }
            if (holders.size() == answers.size() || hosts.areEnough(holders)) continue;
            if (deletion == null) all &= upload(rows.get(i).item(), hosts);
            else tombstones.add(deletion.tombstone());
        }
        return hosts.delete(tombstones).size() == tombstones.size() && all;
    }

    /** Files that this host has only in part got no receipt from it, and are left out. */
    private boolean upload(ItemId id, HostGroup hosts) throws IOException {
        Optional<Item> item = store.item(id);
        if (item.isEmpty() || store.state(id).filter(HostStore.State::isWhole).isEmpty()) return true;
        try {
            return Upload.store(hosts, item.get(), index -> chunk(id, index), Upload.ProgressListener.NONE)
                    >= hosts.copiesWanted();
        } catch (Problem _) {
            // A host that is too full for one item may still take the next.
            return false;
        }
    }

    private byte[] chunk(ItemId id, int index) throws Problem {
        try {
            return store.chunk(id, index).orElseThrow(() -> new IOException("it is no longer held"));
        } catch (IOException e) {
            throw Problem.cannot("read a chunk", e, "Check the host's disk.");
        }
    }

    private static boolean hasReceipt(Response response) {
        return response instanceof Response.Progress progress && progress.receipt() != null;
    }
}
