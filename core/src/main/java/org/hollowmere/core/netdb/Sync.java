package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** A router's question to a floodfill, "what do you have that I lack?", and the answer. */
final class Sync {
    /** An answer stops at the end of the bucket that passes this. */
    static final int MOST_FLOODFILLS = 400;

    static final int MOST_RELAYS = 64;

    private Sync() {}

    /**
     * @param digests of the buckets from {@code firstBucket} on, round the end
     * @param card the asker's, if it is a floodfill or wants a probe
     */
    record Question(int firstBucket, int[] digests, boolean wantsRelays, boolean wantsProbe, byte[] card) {
        static Question read(WireReader in) throws Malformed {
            int firstBucket = in.u8();
            int[] digests = new int[in.u8() + 1];
            for (int i = 0; i < digests.length; i++) digests[i] = in.u16();
            return in.end(new Question(firstBucket, digests, in.flag(), in.flag(), in.blob()));
        }

        byte[] toBytes() {
            var out = new WireWriter().u8(firstBucket).u8(digests.length - 1);
            for (int digest : digests) out.u16(digest);
            return out.flag(wantsRelays).flag(wantsProbe).blob(card).toBytes();
        }

        Question forWitness() {
            return new Question(firstBucket, digests, false, false, new byte[0]);
        }

        int bucket(int index) {
            return (firstBucket + index) % FloodfillTable.BUCKETS;
        }

        boolean covers(int bucket) {
            return Math.floorMod(bucket - firstBucket, FloodfillTable.BUCKETS) < digests.length;
        }
    }

    /**
     * @param caughtUp whether what is missing from {@code buckets} means anything
     * @param buckets the whole of each one that differs
     * @param relays those that have registered with the answering floodfill
     */
    record Answer(boolean caughtUp, Map<Integer, List<RouterCard>> buckets, List<RouterCard> relays) {
        static Answer read(WireReader in, CardReader cards) throws Malformed {
            boolean caughtUp = in.flag();
            var buckets = new LinkedHashMap<Integer, List<RouterCard>>();
            for (int count = in.u16(); count > 0; count--) {
                buckets.put(in.u8(), readCards(in, FloodfillTable.MOST_PER_BUCKET, cards));
            }
            return in.end(new Answer(caughtUp, buckets, readCards(in, MOST_RELAYS, cards)));
        }

        byte[] toBytes() {
            var out = new WireWriter(4096).flag(caughtUp).u16(buckets.size());
            buckets.forEach((bucket, cards) -> writeCards(cards, out.u8(bucket)));
            return writeCards(relays, out).toBytes();
        }

        private static List<RouterCard> readCards(WireReader in, int most, CardReader reader) throws Malformed {
            int count = in.u8();
            if (count > most) throw new Malformed("too many cards");
            var cards = new ArrayList<RouterCard>(count);
            while (cards.size() < count) cards.add(reader.read(in.blob()));
            return cards;
        }

        private static WireWriter writeCards(List<RouterCard> cards, WireWriter out) {
            out.u8(cards.size());
            for (RouterCard card : cards) card.write(out);
            return out;
        }
    }

    @FunctionalInterface
    interface CardReader {
        RouterCard read(byte[] bytes) throws Malformed;
    }
}
