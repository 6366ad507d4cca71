package org.hollowmere.core.netdb.membership.gossip;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync.Answer;
import org.hollowmere.core.netdb.membership.ShortIds;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;

/** Turns the {@link ShortIds} of an answer back into router infos, from the table and from other recent answers. */
final class IdResolver {
    private static final long REMEMBER_MILLIS = 15_000;
    private static final int MAX_REMEMBERED = 32;

    /** The answer is whole only if no id is unknown. */
    record Result(Answer answer, List<Long> unknown) {}

    private final Crypto crypto;
    private final FloodfillTable table;
    private final ExpiringMap<Long, Map<Integer, List<RouterInfo>>> recent;
    private long answers;

    IdResolver(Environment env, FloodfillTable table) {
        this.crypto = env.crypto();
        this.table = table;
        recent = new ExpiringMap<>(env.timers(), REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    /** Needs no trust, since a router info is used only where an answer has its id. */
    void remember(Answer answer) {
        if (answer.floodfillCount() > 0) recent.put(answers++, answer.buckets());
    }

    /**
     * @param expected the buckets whose ids the question gave
     * @param wantsAdditions if false, an unknown id counts only if it may be an update of an entry that we hold
     */
    Result resolve(Answer answer, ShortIds ids, Map<Integer, List<RouterInfo>> expected, boolean wantsAdditions) {
        var buckets = new LinkedHashMap<>(answer.buckets());
        var unknown = new ArrayList<Long>();
        List<Map<Integer, List<RouterInfo>>> others = recent.values();
        answer.ids().forEach((bucket, named) -> {
            List<RouterInfo> asExpected = expected.get(bucket);
            if (asExpected != null && named.equals(List.of(ids.of(asExpected, crypto)))) {
                buckets.put(bucket, asExpected);
                return;
            }
            var candidates = new LinkedHashSet<>(table.inBucket(bucket));
            others.forEach(other -> candidates.addAll(other.getOrDefault(bucket, List.of())));
            var known = new HashMap<Long, RouterInfo>();
            candidates.forEach(each -> known.put(ids.of(each, crypto), each));
            var found = new ArrayList<RouterInfo>();
            var strange = new ArrayList<Long>();
            for (long id : named) {
                RouterInfo routerInfo = known.get(id);
                if (routerInfo == null) strange.add(id);
                else found.add(routerInfo);
            }
            if (wantsAdditions || !found.containsAll(table.inBucket(bucket))) unknown.addAll(strange);
            buckets.put(bucket, found);
        });
        return new Result(new Answer(answer.caughtUp(), buckets, answer.relays()), unknown);
    }
}
