package org.hollowmere.core.netdb.membership;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.RouterInfo;

/**
 * The floodfills that a starting router has only been told of. They may be invented, so they do not count towards roles
 * or the network's size until they answer, or until the subnets that list them outnumber those that do not by three.
 */
final class UnconfirmedFloodfills {
    private static final int LEAD_TO_CONFIRM = 3;

    private final FloodfillTable table;

    /** By the subnet of each peer that has answered about the floodfill: 1 if it lists it, and -1 if not. */
    private final Map<RouterInfo, Map<Long, Integer>> votes = new LinkedHashMap<>();

    UnconfirmedFloodfills(FloodfillTable table) {
        this.table = table;
    }

    boolean contains(RouterInfo floodfill) {
        return votes.containsKey(floodfill);
    }

    /** Must be called before an unverified slice is added to the table. */
    void onSlice(Contact peer, MembershipSync.Answer slice) {
        slice.buckets().values().stream()
                .flatMap(List::stream)
                .filter(named -> !named.id().equals(peer.id()) && !named.equals(table.at(table.position(named))))
                .forEach(named -> votes.put(named, new HashMap<>(Map.of(table.subnet(peer.endpoint()), 1))));
    }

    /** Returns whether the answer confirmed any. */
    boolean onAnswer(Contact peer, MembershipSync.Question question, MembershipSync.Answer answer) {
        if (table.subnetCount() >= RelaySample.MAX_FLOODFILLS_AS_RELAYS) votes.clear();
        long source = table.subnet(peer.endpoint());
        return votes.entrySet().removeIf(entry -> {
            RouterInfo floodfill = entry.getKey();
            if (!floodfill.equals(table.at(table.position(floodfill)))
                    || floodfill.id().equals(peer.id())) return true;
            int vote = vote(question, answer, floodfill);
            if (vote != 0) entry.getValue().put(source, vote);
            return entry.getValue().values().stream()
                            .mapToInt(Integer::intValue)
                            .sum()
                    >= LEAD_TO_CONFIRM;
        });
    }

    /** 0 if the answer does not tell. It omits the buckets that equal ours. */
    private int vote(MembershipSync.Question question, MembershipSync.Answer answer, RouterInfo floodfill) {
        int bucket = FloodfillTable.bucket(table.position(floodfill));
        List<RouterInfo> theirs = answer.buckets().get(bucket);
        if (theirs != null) return theirs.contains(floodfill) ? 1 : answer.caughtUp() ? -1 : 0;
        int index = question.indexOf(bucket);
        return index < answer.bucketsCovered(question) && question.matches(table, index) ? 1 : 0;
    }
}
