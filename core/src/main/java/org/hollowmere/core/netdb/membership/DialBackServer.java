package org.hollowmere.core.netdb.membership;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireWriter;

/**
 * A floodfill's part in {@link ReachabilityCheck}: it asks other routers to dial the one under test. A dial counts only
 * from a router that the subject has not sent to, and a new network has few of those. So the first routers to join wait
 * for later ones, and are not asked to dial anyone meanwhile.
 */
final class DialBackServer {
    private static final int DIALLERS = 2;
    private static final long REMEMBER_MILLIS = 20_000;
    private static final int MAX_REMEMBERED = 16;
    private static final int MAX_QUEUED = 64;

    private record Waiting(Contact subject, int diallersMissing) {}

    private final Environment env;
    private final FloodfillTable table;
    private final ExpiringMap<Endpoint, Link> recentAskers;
    private final ExpiringMap<Endpoint, Boolean> tested;
    private final ExpiringMap<Endpoint, Waiting> waiting;

    DialBackServer(Environment env, FloodfillTable table) {
        this.env = env;
        this.table = table;
        recentAskers = new ExpiringMap<>(env.timers(), REMEMBER_MILLIS, MAX_REMEMBERED);
        tested = new ExpiringMap<>(env.timers(), REMEMBER_MILLIS, MAX_REMEMBERED);
        waiting = new ExpiringMap<>(env.timers(), REMEMBER_MILLIS, DIALLERS + 1);
    }

    void onAsker(Link link) {
        recentAskers.put(link.endpoint(), link);
    }

    void arrange(Contact subject, Link subjectLink) {
        waiting.keys().stream().filter(this::isFloodfill).forEach(waiting::remove);
        Map<Boolean, List<Link>> free = recentAskers.values().stream()
                .filter(link ->
                        link.isAlive() && !link.endpoint().equals(subject.endpoint()) && !waiting.has(link.endpoint()))
                .collect(Collectors.partitioningBy(link -> isFloodfill(link.endpoint())));
        // The subject may already have contacted a floodfill from its bootstrap list, so other routers are preferred.
        List<Link> likelyStrangers = requireNonNull(free.get(false));
        for (Link dialler : env.sample(likelyStrangers, DIALLERS)) askToDial(dialler, subject);
        if (likelyStrangers.size() < DIALLERS) {
            for (Link dialler : env.sample(requireNonNull(free.get(true)), 2 * DIALLERS)) askToDial(dialler, subject);
        }
        if (tested.has(subject.endpoint())) return;
        tested.put(subject.endpoint(), true);
        serveWaiting(subjectLink);
        if (likelyStrangers.size() < DIALLERS) {
            waiting.put(subject.endpoint(), new Waiting(subject, DIALLERS - likelyStrangers.size()));
        }
    }

    private boolean isFloodfill(Endpoint router) {
        return table.at(table.position(router)) != null;
    }

    private void serveWaiting(Link newcomer) {
        for (Waiting next : waiting.values()) {
            askToDial(newcomer, next.subject);
            if (next.diallersMissing == 1) waiting.remove(next.subject.endpoint());
            else waiting.put(next.subject.endpoint(), new Waiting(next.subject, next.diallersMissing - 1));
        }
    }

    static void askToDial(Link dialler, Contact subject) {
        if (dialler.hasRoomBelow(MAX_QUEUED)) {
            dialler.send(subject.write(new WireWriter().u8(NetDbFrame.PROBE)).toBytes());
        }
    }
}
