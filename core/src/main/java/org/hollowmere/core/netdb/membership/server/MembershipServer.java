package org.hollowmere.core.netdb.membership.server;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.FairTokenBucket;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.Registrars;
import org.hollowmere.core.netdb.membership.ShortIds;
import org.hollowmere.core.netdb.membership.gossip.MembershipGossip;
import org.hollowmere.core.netdb.membership.relays.Registrations;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.membership.trust.TableJudge;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Answers other routers' questions about the network. Any router serves its floodfill table, so any live peer is enough
 * to join. Only a floodfill lists relays, and never from the sample that its own hops are drawn from.
 */
public final class MembershipServer {
    private static final int MAX_QUEUED = 700;

    /** Checking a router info's signature takes the router's thread, and one packet holds nine. */
    static final int CHECKS_PER_SECOND = 500;

    /** In what they cost to send. */
    private static final int IDS_PER_ROUTER_INFO = 16;

    private final Crypto crypto;
    private final FloodfillTable table;
    private final TableJudge judge;
    private final MembershipGossip gossip;
    private final LocalRouterInfo localInfo;
    private final PeerRpc peerRpc;
    private final MembershipSync.RouterInfoReader routerInfoReader;
    private final Registrations registrations;
    private final DialBackServer dialBacks;
    private final AnswerBudget budget;
    private final FairTokenBucket checks;

    public MembershipServer(
            Environment env,
            Internet internet,
            FloodfillTable table,
            TableJudge judge,
            MembershipGossip gossip,
            Registrations registrations,
            DialBackServer dialBacks,
            LocalRouterInfo localInfo,
            PeerRpc peerRpc,
            MembershipSync.RouterInfoReader routerInfoReader,
            int upKbit) {
        this.crypto = env.crypto();
        this.table = table;
        this.judge = judge;
        this.gossip = gossip;
        this.registrations = registrations;
        this.dialBacks = dialBacks;
        this.localInfo = localInfo;
        this.peerRpc = peerRpc;
        this.routerInfoReader = routerInfoReader;
        budget = new AnswerBudget(env.timers(), internet, upKbit);
        checks = new FairTokenBucket(env.timers(), CHECKS_PER_SECOND, 4 * CHECKS_PER_SECOND);
    }

    /** Whether a signed call on this link is to be answered. If so, it is counted. */
    public boolean admitSignedCall(Link link) {
        return link.isProven() && budget.takeSignature(link);
    }

    public boolean admitPing(Link link) {
        return link.hasRoomBelow(256) && budget.takePong(link);
    }

    public void onSync(Link link, long callId, MembershipSync.Question question, Consumer<byte[]> answer)
            throws Malformed {
        if (!link.isProven() || !link.hasRoomBelow(MAX_QUEUED) || !budget.mayServe(link)) return;
        RouterInfo asker = question.routerInfo().length == 0 ? null : readOwnRouterInfo(link, question.routerInfo());
        if (asker != null) {
            if (mayList(link, asker)) gossip.onAnnounced(asker);
            if (question.wantsProbe()) dialBacks.arrange(link, asker.contact().endpoint(), callId);
        }
        var buckets = new LinkedHashMap<Integer, List<RouterInfo>>();
        int routerInfos = 0;
        for (int i = 0; i < question.digests().length && routerInfos < MembershipSync.MAX_FLOODFILLS; i++) {
            if (question.matches(table, i)) continue;
            List<RouterInfo> bucket = table.inBucket(question.bucket(i));
            buckets.put(question.bucket(i), bucket);
            routerInfos += bucket.size();
        }
        // Under backlog, omit the list. It is most of an answer, and a late answer would get us declared dead.
        boolean lists = question.wantsRelays() && !peerRpc.isUplinkBacklogged();
        List<RouterInfo> listed = lists ? registrations.list() : List.of();
        var reply = new MembershipSync.Answer(judge.isCaughtUp(), buckets, listed);
        ShortIds ids = question.ids();
        // With under one entry to a bucket, ids would save nothing, and cost the asker a second call.
        if (ids != null && table.size() >= FloodfillTable.BUCKETS && budget.takeIds(link, routerInfos))
            reply = reply.shortened(ids, crypto);
        int omitted = routerInfos - reply.floodfillCount();
        budget.onServed(link, 1 + reply.floodfillCount() + omitted / IDS_PER_ROUTER_INFO + listed.size());
        answer.accept(reply.toBytes());
    }

    /**
     * Only the few nearest floodfills list a relay, so it cannot raise its selection probability by registering
     * everywhere.
     */
    public void onRegister(Link link, byte[] bytes) throws Malformed {
        if (!localInfo.isFloodfill() || !link.isProven()) return;
        if (!Registrars.mayAccept(table, localInfo.id(), table.subnet(link.endpoint()))) return;
        RouterInfo routerInfo = readOwnRouterInfo(link, bytes);
        if (routerInfo != null && mayList(link, routerInfo))
            registrations.add(routerInfo, localInfo.id().revealPrefix());
    }

    /** Null unless it came from the IP address that it names, and can be checked now. A NAT may have changed the port. */
    private @Nullable RouterInfo readOwnRouterInfo(Link link, byte[] bytes) throws Malformed {
        long position = table.position(link.endpoint());
        // The same router info is sent repeatedly, so skip the signature check if it is already held.
        RouterInfo routerInfo = registrations.at(position);
        if (routerInfo == null || !Arrays.equals(routerInfo.toBytes(), bytes)) routerInfo = table.at(position);
        if (routerInfo == null || !Arrays.equals(routerInfo.toBytes(), bytes)) {
            if (!checks.take(table.subnet(link.origin()), table.position(link.origin()))) return null;
            routerInfo = routerInfoReader.read(bytes);
        }
        Endpoint named = routerInfo.contact().endpoint();
        if (named.equals(link.endpoint())) return routerInfo;
        boolean isAtItsAddress = named.hasAddressOf(link.endpoint()) && table.position(named) == position;
        return isAtItsAddress && localInfo.canUse(routerInfo.contact()) ? routerInfo : null;
    }

    /** One that came from another port may be of another machine behind that NAT, and must not replace the one listed there. */
    private boolean mayList(Link link, RouterInfo routerInfo) {
        long position = table.position(routerInfo);
        return routerInfo.contact().endpoint().equals(link.endpoint())
                || !(replaces(routerInfo, registrations.at(position)) || replaces(routerInfo, table.at(position)));
    }

    private static boolean replaces(RouterInfo routerInfo, @Nullable RouterInfo listed) {
        return listed != null && !routerInfo.id().equals(listed.id()) && routerInfo.maySucceed(listed);
    }
}
