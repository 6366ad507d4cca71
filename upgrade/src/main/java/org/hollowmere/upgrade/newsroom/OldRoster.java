package org.hollowmere.upgrade.newsroom;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.NewsroomFormat;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A roster of versions 1 to 5: one signed list of hosts and journalists, of which the highest number won.
 *
 * @param mark the start of its signature, which tells it from another of the same number
 * @param isEarly whether 15ca741 signed it, whose version 1 names no former retention
 * @param forks rosters of other copies of the folder, which a host or a desk kept beside it
 */
public record OldRoster(NewsroomId newsroom, Terms terms, long mark, boolean isEarly, List<OldRoster> forks) {
    private static final int FIRST_VERSION = 1;
    private static final int FIRST_WITH_FORKS = 3;
    private static final int LAST_VERSION = 5;
    private static final int MAX_FORKS = 4;
    private static final int MAX_CHANGES = 128;

    /** Mail of an earlier retention, {@code formerDays}, could be stored until the day {@code formerUntil}. */
    public record Terms(
            int number,
            int expires,
            int retentionDays,
            int formerDays,
            int formerUntil,
            String name,
            List<Address> hosts,
            List<Journalist> journalists,
            List<Change> changes) {
        static Terms read(WireReader in, boolean isEarly) throws Malformed {
            return new Terms(
                    Encoding.number(in),
                    Encoding.number(in),
                    in.u8(),
                    isEarly ? 0 : in.u8(),
                    isEarly ? 0 : Encoding.number(in),
                    NewsroomFormat.name(Encoding.text(in)),
                    Invitation.readHosts(in),
                    Encoding.list(in, Roster.MAX_JOURNALISTS, Journalist::read),
                    readChanges(in));
        }

        /** The first roster has its hosts in the order of their numbers, and later ones list those that they add. */
        Map<Address, Integer> hostNumbers() {
            var numbers = new HashMap<Address, Integer>();
            if (number == 1) hosts.forEach(host -> numbers.put(host, hosts.indexOf(host) + 1));
            for (Change change : changes) {
                if (change.hostNumber > 0) numbers.put(new Address(change.subject), change.hostNumber);
            }
            return numbers;
        }

        private static List<Change> readChanges(WireReader in) throws Malformed {
            if (in.remaining() == 0) return List.of();
            in.u32();
            return Encoding.list(in, MAX_CHANGES, Change::read);
        }
    }

    /** For an added host it may have the number by which people know that. Otherwise that is 0. */
    public record Change(int kind, byte[] subject, int hostNumber) {
        static final int HOST_REMOVED = 1;
        static final int JOURNALIST_REMOVED = 2;
        static final int NUMBERED_HOST_ADDED = 128;

        static Change read(WireReader in) throws Malformed {
            int kind = in.u8();
            byte[] subject = in.bytes(Id.SIZE);
            in.skip(Integer.BYTES + Long.BYTES);
            return new Change(kind, subject, kind == NUMBERED_HOST_ADDED ? Encoding.number(in) : 0);
        }
    }

    /** Whether these bytes begin as one does. */
    public static boolean begins(byte[] bytes) {
        return bytes.length > 0 && FIRST_VERSION <= bytes[0] && bytes[0] <= LAST_VERSION;
    }

    /** Checks the signatures against the root key that it names. */
    public static OldRoster read(WireReader in) throws Malformed {
        int version = Encoding.version(in, FIRST_VERSION, LAST_VERSION);
        var newsroom = new NewsroomId(in.bytes(Id.SIZE));
        OldRoster winner = readSigned(in, newsroom, version);
        if (version < FIRST_WITH_FORKS) return winner;
        return new OldRoster(
                newsroom,
                winner.terms,
                winner.mark,
                false,
                Encoding.list(in, MAX_FORKS, _ -> readSigned(in, newsroom, version)));
    }

    /** Tells the founding that is made of this roster from any other. It is never 0. */
    public long origin() {
        if (isEarly) return mark << 2 | 2;
        return withForks().stream().mapToLong(OldRoster::mark).sum() | 1;
    }

    /** Those that it or a fork names, and that none has removed, unless that would leave none. */
    public List<Address> hosts() {
        var hosts = new LinkedHashSet<Address>();
        withForks().forEach(each -> hosts.addAll(each.terms.hosts));
        withForks().stream()
                .flatMap(each -> each.terms.changes.stream())
                .filter(change -> change.kind == Change.HOST_REMOVED)
                .forEach(change -> hosts.remove(new Address(change.subject)));
        return hosts.isEmpty() ? terms.hosts : List.copyOf(hosts);
    }

    /** This one, and then its forks. */
    List<OldRoster> withForks() {
        var all = new ArrayList<>(List.of(this));
        all.addAll(forks);
        return all;
    }

    /** The keys whose removal it lists, and that it has not named again. */
    Set<JournalistId> removedKeys() {
        var keys = new HashSet<JournalistId>();
        for (Change change : terms.changes) {
            if (change.kind == Change.JOURNALIST_REMOVED) keys.add(new JournalistId(change.subject));
        }
        terms.journalists.forEach(each -> keys.remove(each.id()));
        return keys;
    }

    private static OldRoster readSigned(WireReader in, NewsroomId newsroom, int version) throws Malformed {
        byte[] terms = in.blob();
        byte[] signature = in.bytes(Crypto.SIGNATURE);
        Suite.verify(newsroom.reveal(), signature, "roster", newsroom.reveal(), terms);
        long mark = Bytes.i64(signature, 0);
        try {
            return new OldRoster(newsroom, Encoding.whole(terms, it -> Terms.read(it, false)), mark, false, List.of());
        } catch (Malformed e) {
            if (version != FIRST_VERSION) throw e;
            return new OldRoster(newsroom, Encoding.whole(terms, it -> Terms.read(it, true)), mark, true, List.of());
        }
    }
}
