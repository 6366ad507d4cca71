package org.hollowmere.newsroom.format;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.RosterEntry.Dismissal;
import org.hollowmere.newsroom.format.RosterEntry.Founding;
import org.hollowmere.newsroom.format.RosterEntry.Hiring;
import org.hollowmere.newsroom.format.RosterEntry.Renewal;
import org.hollowmere.store.wire.Encoding;

/**
 * Who a newsroom's journalists are, and for how long: what follows from a set of {@link RosterEntry}. It is a two-phase
 * set, so rosters merge by union, in any order, and none can undo another's dismissal.
 */
public final class Roster {
    public static final int MAX_JOURNALISTS = 32;
    public static final int MAX_DISMISSALS = 1024;
    public static final int MAX_RETENTION_DAYS = 90;

    /** The longest that one renewal lasts. */
    public static final int MAX_DAYS = 3660;

    /** This long before it expires, hosts and desks start to warn. */
    public static final int WARNING_DAYS = 10;

    /** Earlier ones were a single signed list. */
    public static final int VERSION = 6;

    private static final int MAX_ENTRIES = 4 * MAX_DISMISSALS;

    /**
     * From the day {@code expires}, nothing more may be sealed.
     *
     * @param number of the winning renewal
     * @param journalists in the order of their names
     */
    public record Terms(int number, int expires, int retentionDays, String name, List<Journalist> journalists) {
        public boolean names(Id journalist) {
            return journalists.stream().anyMatch(each -> each.id().equals(journalist));
        }
    }

    private final NewsroomId newsroom;

    /** In the order of their signatures, which settles every tie alike for all readers. */
    private final List<RosterEntry> entries;

    private final Set<JournalistId> dismissed = new HashSet<>();
    private final Renewal renewal;
    private final Terms terms;

    private Roster(NewsroomId newsroom, Collection<RosterEntry> unordered) {
        this.newsroom = newsroom;
        entries = unordered.stream()
                .distinct()
                .sorted(Comparator.comparing(RosterEntry::signature, Arrays::compareUnsigned))
                .toList();
        all(Dismissal.class).forEach(each -> dismissed.add(each.journalist().id()));
        all(Renewal.class).forEach(each -> dismissed.addAll(each.dismissed()));
        renewal = all(Renewal.class)
                .max(Comparator.comparingInt(Renewal::number).thenComparingInt(Renewal::signedOn))
                .orElseThrow();
        String name = all(Founding.class).findFirst().orElseThrow().name();
        terms = new Terms(renewal.number(), renewal.expires(), renewal.retentionDays(), name, hired());
    }

    /** Empty unless there is a founding and a renewal among them. */
    public static Optional<Roster> of(NewsroomId newsroom, Collection<RosterEntry> entries) {
        boolean isWhole = entries.stream().anyMatch(entry -> entry.statement() instanceof Founding)
                && entries.stream().anyMatch(entry -> entry.statement() instanceof Renewal);
        return isWhole ? Optional.of(new Roster(newsroom, entries)) : Optional.empty();
    }

    /** Checks the signatures against the root key that the roster names. Whose key that is, the caller must check. */
    public static Roster read(WireReader in) throws Malformed {
        Encoding.version(in, VERSION, VERSION);
        var newsroom = new NewsroomId(in.bytes(Id.SIZE));
        return of(newsroom, Encoding.list(in, MAX_ENTRIES, _ -> RosterEntry.read(in, newsroom)))
                .orElseThrow(() -> new Malformed("a part of the roster is missing"));
    }

    public static Roster read(WireReader in, NewsroomId newsroom) throws Malformed {
        Roster roster = read(in);
        if (!roster.newsroom.equals(newsroom)) throw new Malformed("the roster is another newsroom's");
        return roster;
    }

    public void write(WireWriter out) {
        Encoding.writeList(out.u8(VERSION).bytes(newsroom.reveal()), entries, RosterEntry::write);
    }

    public NewsroomId newsroom() {
        return newsroom;
    }

    public List<RosterEntry> entries() {
        return entries;
    }

    public Terms terms() {
        return terms;
    }

    /** The one that wins. */
    public Renewal renewal() {
        return renewal;
    }

    public <T extends RosterEntry.Statement> Stream<T> all(Class<T> type) {
        return entries.stream()
                .map(RosterEntry::statement)
                .filter(type::isInstance)
                .map(type::cast);
    }

    /**
     * Whether every roster of this number or a higher one has all of these dismissals, which is what an invitation relies on.
     * Another copy of the folder may have signed one that lacks some.
     */
    public boolean numberCoversDismissals() {
        return all(Renewal.class)
                .allMatch(each ->
                        each.number() < terms.number() || each.dismissed().containsAll(dismissed));
    }

    /** Grows with every hiring, dismissal and renewal. */
    public int revision() {
        return (int) (entries.size() - all(Renewal.class).count()) + terms().number();
    }

    public Roster merge(Roster other) {
        return with(other.entries);
    }

    public Roster with(Collection<RosterEntry> more) {
        return new Roster(
                newsroom, Stream.concat(entries.stream(), more.stream()).toList());
    }

    /** Whether the entry can still make a difference. Only a renewal that another has outdone in every way cannot. */
    public boolean needs(RosterEntry entry, int today) {
        return !(entry.statement() instanceof Renewal old && hasSpent(old, today));
    }

    public boolean hasSpent(Renewal old, int today) {
        return old.number() < renewal.number()
                && old.spentOn() <= today
                && renewal.dismissed().containsAll(old.dismissed());
    }

    /** For keeping. Give it the earlier of the two clocks' days. */
    public Roster withoutSpentRenewals(int today) {
        return new Roster(
                newsroom, entries.stream().filter(entry -> needs(entry, today)).toList());
    }

    /** An item made late on {@code day} is still kept for the whole retention. */
    public int expiryOfItem(int day) {
        return day + terms.retentionDays + 1;
    }

    /** The latest expiry that an item of that day can have, since it may have been sealed under another renewal. */
    public int latestExpiryOfItem(int day) {
        return day + longestRetention(all(Renewal.class).filter(each -> day < each.expires())) + 1;
    }

    /** The day of the oldest item that has not expired. */
    public int oldestStoredDay(int today) {
        return today - longestRetention(all(Renewal.class).filter(each -> today < each.spentOn()));
    }

    public Optional<Journalist> journalist(JournalistId id) {
        return terms.journalists.stream().filter(each -> each.id().equals(id)).findFirst();
    }

    /** The author of a reply, if this roster vouches for them on the reply's day. */
    public Optional<Journalist> authorOf(Letter reply) {
        JournalistId author = reply.journalist();
        return author == null || reply.day() >= terms.expires ? Optional.empty() : journalist(author);
    }

    /** What shows a host that this journalist may store prekeys. */
    public Optional<RosterEntry> hiringOf(JournalistId id) {
        return entries.stream()
                .filter(entry -> entry.statement() instanceof Hiring hiring
                        && hiring.journalist().id().equals(id))
                .findFirst();
    }

    public boolean releases(int expiry) {
        return lastRelease().filter(day -> expiry <= day).isPresent();
    }

    public Optional<Integer> lastRelease() {
        return all(RosterEntry.Release.class).map(RosterEntry.Release::day).max(Integer::compare);
    }

    /** One that a wrong clock has dated ahead would release tips that are yet to be written. */
    public Roster withoutReleasesAfter(int lastDay) {
        return of(
                        newsroom(),
                        entries().stream()
                                .filter(entry ->
                                        !(entry.statement() instanceof RosterEntry.Release(int day) && day > lastDay))
                                .toList())
                .orElseThrow();
    }

    public boolean isDismissed(JournalistId id) {
        return dismissed.contains(id);
    }

    public List<JournalistId> dismissedKeys() {
        return dismissed.stream().sorted().toList();
    }

    /** A former journalist, if their dismissal is here. */
    public Optional<Journalist> dismissed(JournalistId id) {
        return all(Dismissal.class)
                .map(Dismissal::journalist)
                .filter(each -> each.id().equals(id))
                .findFirst();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Roster roster && newsroom.equals(roster.newsroom) && entries.equals(roster.entries);
    }

    @Override
    public int hashCode() {
        return entries.hashCode();
    }

    private int longestRetention(Stream<Renewal> renewals) {
        return renewals.mapToInt(Renewal::retentionDays).reduce(terms.retentionDays, Math::max);
    }

    /** A journalist must be hired under every founding. So an old folder that is migrated too can bring nobody back. */
    private List<Journalist> hired() {
        Set<Hiring> hirings = Set.copyOf(all(Hiring.class).toList());
        var keys = new HashSet<JournalistId>();
        return all(Hiring.class)
                .map(Hiring::journalist)
                .filter(each -> all(Founding.class).allMatch(it -> hirings.contains(new Hiring(it.origin(), each))))
                .filter(each -> !dismissed.contains(each.id()) && keys.add(each.id()))
                .sorted(Comparator.comparing(Journalist::name))
                .limit(MAX_JOURNALISTS)
                .toList();
    }
}
