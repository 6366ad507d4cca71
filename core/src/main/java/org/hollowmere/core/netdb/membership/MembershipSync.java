package org.hollowmere.core.netdb.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The messages of anti-entropy gossip: a question with bucket digests, and an answer with the buckets that differ. */
public final class MembershipSync {
    /** An answer is truncated after the bucket that reaches this many router infos. */
    public static final int MAX_FLOODFILLS = 400;

    public static final int MAX_RELAYS = 64;

    private MembershipSync() {}

    /**
     * What the asker holds, and what else it wants.
     *
     * @param firstBucket also the salt of the digests, so gossip draws it at random
     * @param digests of the buckets from {@code firstBucket} on, wrapping around
     * @param routerInfo the asker's, if it is a floodfill or wants a dial-back
     * @param ids null if the answer must have whole buckets
     */
    public record Question(
            int firstBucket,
            int[] digests,
            boolean wantsRelays,
            boolean wantsProbe,
            byte[] routerInfo,
            @Nullable ShortIds ids) {
        public Question(int firstBucket, int[] digests, boolean wantsRelays, boolean wantsProbe, byte[] routerInfo) {
            this(firstBucket, digests, wantsRelays, wantsProbe, routerInfo, null);
        }

        public static Question read(WireReader in) throws Malformed {
            int firstBucket = in.u8();
            int[] digests = new int[in.u8() + 1];
            for (int i = 0; i < digests.length; i++) digests[i] = in.u16();
            return in.end(new Question(
                    firstBucket, digests, in.flag(), in.flag(), in.blob(), in.flag() ? ShortIds.read(in) : null));
        }

        public byte[] toBytes() {
            var out = new WireWriter().u8(firstBucket).u8(digests.length - 1);
            for (int digest : digests) out.u16(digest);
            out.flag(wantsRelays).flag(wantsProbe).blob(routerInfo).flag(ids != null);
            return (ids == null ? out : ids.write(out)).toBytes();
        }

        public Question anonymous() {
            return new Question(firstBucket, digests, wantsRelays, false, new byte[0], ids);
        }

        /** The same comparison, and nothing else. */
        public Question again(@Nullable ShortIds form) {
            return new Question(firstBucket, digests, false, false, new byte[0], form);
        }

        /** Without the buckets that follow all of these. */
        public Question upToLastOf(Set<Integer> buckets) {
            int count = 1 + buckets.stream().mapToInt(this::indexOf).max().orElse(0);
            return new Question(
                    firstBucket,
                    Arrays.copyOf(digests, Math.min(count, digests.length)),
                    wantsRelays,
                    wantsProbe,
                    routerInfo,
                    ids);
        }

        public int bucket(int index) {
            return (firstBucket + index) % FloodfillTable.BUCKETS;
        }

        /** Whether the asker seems to hold the same as this table in the bucket of that index. */
        public boolean matches(FloodfillTable table, int index) {
            return digests[index] == table.digest(bucket(index), firstBucket);
        }

        public boolean covers(int bucket) {
            return indexOf(bucket) < digests.length;
        }

        int indexOf(int bucket) {
            return Math.floorMod(bucket - firstBucket, FloodfillTable.BUCKETS);
        }
    }

    /**
     * What the asker lacks.
     *
     * @param caughtUp whether the sender's table is complete, so that an absent entry is significant
     * @param buckets the whole of each one that differs
     * @param relays those that have registered with the answering floodfill
     * @param ids the differing buckets that are given by {@link ShortIds} instead
     */
    public record Answer(
            boolean caughtUp,
            Map<Integer, List<RouterInfo>> buckets,
            List<RouterInfo> relays,
            Map<Integer, List<Long>> ids) {
        public Answer(boolean caughtUp, Map<Integer, List<RouterInfo>> buckets, List<RouterInfo> relays) {
            this(caughtUp, buckets, relays, Map.of());
        }

        public static Answer read(WireReader in, RouterInfoReader routerInfos) throws Malformed {
            boolean caughtUp = in.flag();
            var buckets = new LinkedHashMap<Integer, List<RouterInfo>>();
            for (int count = in.u16(); count > 0; count--) {
                buckets.put(in.u8(), readRouterInfos(in, FloodfillTable.MAX_PER_BUCKET, routerInfos));
            }
            List<RouterInfo> relays = readRouterInfos(in, MAX_RELAYS, routerInfos);
            var ids = new LinkedHashMap<Integer, List<Long>>();
            for (int count = in.u16(); count > 0; count--) ids.put(in.u8(), ShortIds.readIds(in));
            return in.end(new Answer(caughtUp, buckets, relays, ids));
        }

        public byte[] toBytes() {
            var out = new WireWriter(4096).flag(caughtUp).u16(buckets.size());
            buckets.forEach((bucket, routerInfos) -> writeRouterInfos(routerInfos, out.u8(bucket)));
            writeRouterInfos(relays, out).u16(ids.size());
            ids.forEach((bucket, named) -> ShortIds.writeIds(named, out.u8(bucket)));
            return out.toBytes();
        }

        /** What is sent of a whole answer, if the question has asked for ids. */
        public Answer shortened(ShortIds form, Crypto crypto) {
            var entries = new LinkedHashMap<Integer, List<RouterInfo>>();
            var named = new LinkedHashMap<Integer, List<Long>>();
            buckets.forEach((bucket, held) -> {
                if (form.wanted().isEmpty()) named.put(bucket, form.name(held, crypto));
                else entries.put(bucket, form.wantedIn(held, crypto));
            });
            entries.values().removeIf(List::isEmpty);
            return new Answer(caughtUp, entries, relays, named);
        }

        public int floodfillCount() {
            return buckets.values().stream().mapToInt(List::size).sum();
        }

        /** How many of the requested buckets it covers, from the first on. Fewer than all if it was truncated. */
        public int bucketsCovered(Question question) {
            if (floodfillCount() < MAX_FLOODFILLS) return question.digests.length;
            int last =
                    buckets.keySet().stream().mapToInt(question::indexOf).max().orElseThrow();
            return Math.min(last + 1, question.digests.length);
        }

        private static List<RouterInfo> readRouterInfos(WireReader in, int max, RouterInfoReader reader)
                throws Malformed {
            int count = in.u8();
            if (count > max) throw new Malformed("too many router infos");
            var routerInfos = new ArrayList<RouterInfo>(count);
            while (routerInfos.size() < count) routerInfos.add(reader.read(in.blob()));
            return routerInfos;
        }

        private static WireWriter writeRouterInfos(List<RouterInfo> routerInfos, WireWriter out) {
            out.u8(routerInfos.size());
            for (RouterInfo routerInfo : routerInfos) routerInfo.write(out);
            return out;
        }
    }

    @FunctionalInterface
    public interface RouterInfoReader {
        RouterInfo read(byte[] bytes) throws Malformed;
    }
}
