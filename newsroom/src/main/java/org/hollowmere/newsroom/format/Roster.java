package org.hollowmere.newsroom.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Who a newsroom's hosts and journalists are, signed by its root key. The highest number wins.
 *
 * @param forks lower rosters with changes that this one has missed, as {@link Forks} explains. Mostly there are none.
 */
public record Roster(NewsroomId newsroom, Terms signed, byte[] signature, List<Roster> forks) {
    public static final int MAX_HOSTS = 5;
    public static final int MAX_JOURNALISTS = 32;
    public static final int MAX_RETENTION_DAYS = 90;

    /** This long before it expires, hosts and desks start to warn. */
    public static final int WARNING_DAYS = 10;

    /** Each is written in the oldest version that can hold it. A program takes what it cannot read in its own for a forgery. */
    private static final int VERSION = 5;

    private static final int RENEWALS_VERSION = 4;
    private static final int CHANGES_VERSION = 3;
    private static final int PLAIN_VERSION = 2;

    /** A retention that an earlier roster had. Mail of that many {@code days} can be stored {@code until} that day. */
    public record FormerRetention(int days, int until) {
        public static final FormerRetention NONE = new FormerRetention(0, 0);

        /** The least that covers the mail of both. */
        public FormerRetention and(FormerRetention other) {
            return new FormerRetention(Math.max(days, other.days), Math.max(until, other.until));
        }
    }

    /** From the day {@code expires}, nothing more may be sealed under the roster. */
    public record Terms(
            int number,
            int expires,
            int retentionDays,
            FormerRetention former,
            String name,
            List<Address> hosts,
            List<Journalist> journalists,
            Changes changes) {
        static Terms read(WireReader in) throws Malformed {
            int number = Encoding.number(in);
            var terms = new Terms(
                    number,
                    Encoding.number(in),
                    in.u8(),
                    new FormerRetention(in.u8(), Encoding.number(in)),
                    NewsroomFormat.name(Encoding.text(in)),
                    readHosts(in),
                    Encoding.list(in, MAX_JOURNALISTS, Journalist::read),
                    in.remaining() == 0 ? Changes.noneSince(number) : Changes.read(in));
            if (terms.retentionDays < 1 || Math.max(terms.retentionDays, terms.former.days) > MAX_RETENTION_DAYS) {
                throw new Malformed("mail is kept for 1 to " + MAX_RETENTION_DAYS + " days");
            }
            if (terms.journalists.stream().map(Journalist::id).distinct().count() < terms.journalists.size()) {
                throw new Malformed("a journalist is named twice");
            }
            return terms;
        }

        public Terms with(int number, int expires, List<Address> hosts, List<Journalist> journalists, Changes changes) {
            return new Terms(number, expires, retentionDays, former, name, hosts, journalists, changes);
        }

        /** Whether these have missed none of the other's changes. */
        public boolean follows(Terms other) {
            return Forks.missed(this, other).isEmpty();
        }

        /** These, with the changes of the other's that they have missed. */
        public Terms withChangesOf(Terms other) {
            return Forks.apply(this, other);
        }

        public boolean names(Id journalist) {
            return journalists.stream().anyMatch(each -> each.id().equals(journalist));
        }

        /** Those that may have been removed, and whose receipts do not count. They stay, since they may have been in use. */
        public List<Address> doubtedHosts() {
            return hosts.stream().filter(this::doubts).toList();
        }

        public List<Address> countedHosts() {
            return hosts.stream()
                    .filter(Predicate.not(doubtedHosts()::contains))
                    .toList();
        }

        /** Whether the mail of a host that counts would be left to doubted ones, if only those hosts took it over. */
        public boolean leavesMailToDoubted(List<Address> leaving, List<Address> successors) {
            return !leaving.stream().allMatch(this::doubts)
                    && !successors.isEmpty()
                    && successors.stream().allMatch(this::doubts);
        }

        private boolean doubts(Address host) {
            return changes.has(Changes.Kind.HOST_DOUBTED, host);
        }

        /**
         * When the last of the hosts was added, by the signer's clock, or 0. It must not come into use earlier, since a
         * peer that started before that time takes it that they have lost nothing.
         */
        public long hostsAddedAt() {
            return changes.of(Changes.Kind.HOST_ADDED)
                    .filter(added -> hosts.contains(added.subject()))
                    .mapToLong(Changes.Change::at)
                    .max()
                    .orElse(0);
        }

        /** What a successor must say of the mail that can outlast its own. It may never be published, or only late. */
        public FormerRetention formerFor(int nextRetentionDays, int nextExpires, int today) {
            FormerRetention earlier = former.until > today ? former : FormerRetention.NONE;
            if (nextRetentionDays >= retentionDays && nextExpires >= expires) return earlier;
            // If this one is out of date, another copy of the folder may be renewing it until the successor is
            // published.
            int sealedBefore = expires > today ? expires : nextExpires;
            return earlier.and(new FormerRetention(retentionDays, sealedBefore + retentionDays));
        }

        byte[] toBytes() {
            var out = new WireWriter().u32(number).u32(expires).u8(retentionDays);
            out.u8(former.days).u32(former.until);
            Encoding.writeText(out, name);
            Encoding.writeIds(out, hosts);
            Encoding.writeList(out, journalists, Journalist::write);
            if (!isPlain()) changes.write(out);
            return out.toBytes();
        }

        private int version() {
            if (isPlain()) return PLAIN_VERSION;
            if (changes.of(Changes.Kind.HOST_NAMED).findAny().isPresent()
                    || changes.of(Changes.Kind.HOST_DOUBTED).findAny().isPresent()) return VERSION;
            boolean hasNewKinds = changes.oldestFirst().stream()
                    .anyMatch(change -> change.kind() == Changes.Kind.RENEWED || change.hostNumber() > 0);
            return hasNewKinds ? RENEWALS_VERSION : CHANGES_VERSION;
        }

        private boolean isPlain() {
            return changes.equals(Changes.noneSince(number));
        }
    }

    public Roster(NewsroomId newsroom, Terms signed, byte[] signature) {
        this(newsroom, signed, signature, List.of());
    }

    /** Refuses terms that no reader would accept. */
    public static Roster sign(Seed root, Terms terms) throws Malformed {
        var newsroom = NewsroomId.of(root);
        byte[] signature = Suite.sign(root, "roster", newsroom.reveal(), terms.toBytes());
        return Encoding.whole(Encoding.bytesOf(new Roster(newsroom, terms, signature)::write), Roster::read);
    }

    /** Checks the signature against the root key that the roster names. Whose key that is, the caller must check. */
    public static Roster read(WireReader in) throws Malformed {
        int version = Encoding.version(in, PLAIN_VERSION, VERSION);
        var newsroom = new NewsroomId(in.bytes(Id.SIZE));
        var all = new ArrayList<>(List.of(readSigned(in, newsroom)));
        if (version != PLAIN_VERSION) all.addAll(Encoding.list(in, Forks.MAX, _ -> readSigned(in, newsroom)));
        return Forks.merge(all);
    }

    public static Roster read(WireReader in, NewsroomId newsroom) throws Malformed {
        Roster roster = read(in);
        if (!roster.newsroom.equals(newsroom)) throw new Malformed("the roster is another newsroom's");
        return roster;
    }

    public void write(WireWriter out) {
        int version = signed.version();
        for (Roster fork : forks) version = Math.max(version, Math.max(CHANGES_VERSION, fork.signed.version()));
        writeSigned(out.u8(version).bytes(newsroom.reveal()));
        if (version != PLAIN_VERSION) Encoding.writeList(out, forks, Roster::writeSigned);
    }

    /** Those that hold: the signed ones, with the changes of the forks. */
    public Terms terms() {
        Terms terms = signed;
        for (Roster fork : forks) terms = terms.withChangesOf(fork.signed);
        return terms;
    }

    /** The higher of the two, which undoes none of the other's {@link Changes}. */
    public Roster merge(Roster other) {
        return Forks.merge(List.of(this, other));
    }

    /** Whether this has missed no change of the other's, or of its forks'. */
    public boolean follows(Roster other) {
        Terms terms = terms();
        return terms.follows(other.signed) && other.forks.stream().allMatch(fork -> terms.follows(fork.signed));
    }

    /** Whether both are one signed roster, with the same forks. */
    public boolean isSameAs(Roster other) {
        return Arrays.equals(Encoding.bytesOf(this::write), Encoding.bytesOf(other::write));
    }

    /** An item made late on {@code day} is still kept for the whole retention. */
    public int expiryOfItem(int day) {
        return day + terms().retentionDays + 1;
    }

    /** The latest expiry that an item of that day can have, since it may have been sealed under an earlier roster. */
    public int latestExpiryOfItem(int day) {
        FormerRetention former = terms().former;
        return Math.max(expiryOfItem(day), Math.min(day + former.days + 1, former.until));
    }

    /** The day of the oldest item that a host can still have. */
    public int oldestStoredDay(int today) {
        Terms terms = terms();
        return today - Math.max(terms.retentionDays, terms.former.until > today ? terms.former.days : 0);
    }

    public Optional<Journalist> journalist(JournalistId id) {
        return terms().journalists.stream().filter(each -> each.id().equals(id)).findFirst();
    }

    /** The author of a reply, if this roster vouches for them on the reply's day. */
    public Optional<Journalist> authorOf(Letter reply) {
        JournalistId author = reply.journalist();
        return author == null || reply.day() >= signed.expires ? Optional.empty() : journalist(author);
    }

    private static Roster readSigned(WireReader in, NewsroomId newsroom) throws Malformed {
        byte[] terms = in.blob();
        byte[] signature = in.bytes(Crypto.SIGNATURE);
        Suite.verify(newsroom.reveal(), signature, "roster", newsroom.reveal(), terms);
        return new Roster(newsroom, Encoding.whole(terms, Terms::read), signature);
    }

    private void writeSigned(WireWriter out) {
        out.blob(signed.toBytes()).bytes(signature);
    }

    /** One host named twice could give two receipts. */
    static List<Address> readHosts(WireReader in) throws Malformed {
        List<Address> hosts = Encoding.list(in, MAX_HOSTS, _ -> new Address(in.bytes(Id.SIZE)));
        if (hosts.isEmpty() || Set.copyOf(hosts).size() < hosts.size()) {
            throw new Malformed("there must be 1 to " + MAX_HOSTS + " different hosts");
        }
        return hosts;
    }
}
