package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.FetchMark;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.NewsroomRecord.Kind;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;

/** What a newsroom's host takes in, shows and keeps. */
public final class NewsroomPolicy implements Policy {
    private static final Set<Kind> PUBLIC = Set.of(Kind.ROSTER_ENTRY, Kind.PREKEY);
    private static final Set<Kind> IN_BOXES = Set.of(Kind.LETTER, Kind.PROVISIONAL_LETTER, Kind.NOTE, Kind.DELETION);

    /** Fetch marks may take this part of the quota, besides {@link #DIRECTORY_BYTES}. Each is a tenth of its letter. */
    private static final int MARKS_SHARE = 10;

    private static final long DIRECTORY_BYTES = 2 << 20;

    /** As long as backups are usually kept. Unlike a tombstone, a mark has no box, so no phrase leads to it. */
    private static final int MARK_DAYS_PAST_DATE = 365;

    private final Records records;
    private final long quota;
    private final Runnable onChange;
    private final HeldRoster roster;
    private final UnfetchedMail unfetched;
    private final Prices prices;

    /** The listener is told whenever the disk holds something new. */
    public NewsroomPolicy(SeatKey key, long quota, Runnable onChange) {
        this.quota = quota;
        this.onChange = onChange;
        records = new Records(NewsroomId.of(key.view().group()));
        roster = new HeldRoster(records.newsroom());
        unfetched = new UnfetchedMail(records, roster);
        prices = new Prices(quota);
    }

    @Override
    public Entry verify(byte[] bytes) throws Malformed {
        return records.entryOf(NewsroomRecord.parse(bytes, records.newsroom()));
    }

    @Override
    public void verifyCopy(Entry entry) throws Malformed {
        NewsroomRecord record = records.open(entry);
        records.checkProof(record);
        heedDismissal(record);
    }

    @Override
    public Optional<Entry> mend(Entry damaged) {
        return Optional.of(records.entryOf(records.withBaseEffort(records.open(damaged))));
    }

    @Override
    public Admission admit(Entry entry, byte[] credential, Today today) {
        NewsroomRecord record = records.open(entry);
        heedDismissal(record);
        return switch (record) {
            case NewsroomRecord.OfRoster(RosterEntry signed) -> admit(signed, today);
            case NewsroomRecord.Prekey(var _, WeeklyPrekey prekey) ->
                admitFrom(
                        prekey.journalist(),
                        entry,
                        today,
                        (KeyDirectory.MAX_WEEKS + 1) * Days.PER_WEEK,
                        Admission.GRANTED);
            case NewsroomRecord.Fetched(var _, FetchMark mark) ->
                admitFrom(
                        mark.journalist(),
                        entry,
                        today,
                        Roster.MAX_RETENTION_DAYS + FetchMark.EXTRA_DAYS + 2,
                        this::roomForMark);
            case NewsroomRecord.Mail mail -> admit(mail, entry, today);
            case NewsroomRecord.Deletion deletion -> admit(deletion, entry, today);
        };
    }

    /** It pays the present price, or files that were announced early would fill the host cheaply. */
    @Override
    public Admission admitChunk(Entry entry, int index, byte[] credential, Today today) {
        if (!(records.open(entry) instanceof NewsroomRecord.Mail mail))
            return Admission.refusing(Refusal.Reason.INVALID);
        int paid = records.paid(
                credential.length == Long.BYTES
                        ? new NewsroomRecord.Mail(Bytes.i64(credential, 0), mail.item())
                        : mail);
        return holdings ->
                prices.charge(holdings, entry.account(), entry.chunks().length(index), paid);
    }

    @Override
    public Optional<Selection> mayList(Address caller, Selection selection, byte[] credential, boolean isVouchedFor) {
        if (selection.kinds().isEmpty()) return Optional.empty();
        if (isOnlyOf(PUBLIC, selection)
                || (isOnlyOf(IN_BOXES, selection) && !selection.boxes().isEmpty())) return Optional.of(selection);
        if (!roster.admitDesk(caller, credential)) return Optional.empty();
        // An old disk's roster may still name someone who has left, and who can open a provisional letter.
        // The tombstone of its note, or its receipt mark, would give them its box.
        List<Integer> kinds = selection.kinds().stream()
                .filter(kind ->
                        isVouchedFor || (kind != Kind.PROVISIONAL_LETTER.ordinal() && kind != Kind.DELETION.ordinal()))
                .toList();
        return Optional.of(new Selection(kinds, selection.boxes(), selection.inline()));
    }

    @Override
    public boolean keeps(Entry entry, Holdings holdings, Today today) throws IOException {
        return switch (records.open(entry)) {
            case NewsroomRecord.OfRoster(RosterEntry signed) -> needs(signed, today);
            case NewsroomRecord.Mail(var _, Item item) ->
                switch (item.header().kind()) {
                    case LETTER -> !givesWay(entry, 0, holdings) && !unfetched.isFetched(entry.id(), holdings);
                    case FILES ->
                        !givesWay(entry, FilesKey.MAX_DAYS_BEFORE_LETTER, holdings)
                                && unfetched.mayLinkTo(item.header());
                    case NOTE -> false;
                };
            // It must last as long as another host may keep what it deletes.
            case NewsroomRecord.Deletion(var _, Tombstone tombstone) -> unfetched.mayLinkTo(tombstone.header());
            // Without it, a host that was cut off would bring its letter back as one that nobody has fetched.
            case NewsroomRecord.Fetched _ ->
                !today.hasExpired(entry.expires() + MARK_DAYS_PAST_DATE) && keepsMarksPastDate(holdings);
            case NewsroomRecord.Prekey _ -> false;
        };
    }

    @Override
    public List<Integer> revivableKinds() {
        return Records.select(List.of(), Kind.LETTER, Kind.PROVISIONAL_LETTER, Kind.FILES)
                .kinds();
    }

    /** Any fetch mark will do, even a former journalist's: it lets go only a letter that this disk has erased already. */
    @Override
    public boolean hasTraceOf(RecordId letter, Holdings holdings, long position) throws IOException {
        return holdings.list(UnfetchedMail.marksOf(letter), 0, 1).stream()
                .anyMatch(mark -> mark.position() <= position);
    }

    /** A desk marks whatever it deletes, and a source deletes only replies, which their desks have marked. Files go with letters. */
    @Override
    public Set<RecordId> neverDeletedAmong(Set<RecordId> lacked, int lossDay, Holdings holdings, Today today)
            throws IOException {
        if (lossDay == 0 || !keepsMarksPastDate(holdings)) return Set.of();

        var kept = new HashSet<RecordId>();
        var daysOfLetters = new TreeSet<Integer>();
        var daysOfFiles = new HashMap<RecordId, Integer>();
        for (RecordId id : lacked) {
            if (!(holdings.get(id).map(records::open).orElse(null) instanceof NewsroomRecord.Mail mail)) continue;

            Item.Header header = mail.item().header();
            if (header.kind() == Item.Kind.FILES) {
                daysOfFiles.put(id, header.day());
                // Their letter may not be overdue yet.
                if (header.expires() + FilesKey.MAX_DAYS_BEFORE_LETTER > today.latest()) kept.add(id);
            } else if (header.day() <= lossDay + 1
                    && today.latest() < header.expires() + MARK_DAYS_PAST_DATE
                    && !hasTraceOf(id, holdings, Long.MAX_VALUE)) {
                kept.add(id);
                daysOfLetters.add(header.day());
            }
        }

        daysOfFiles.forEach((id, day) -> {
            if (UnfetchedMail.hasDayLinkingTo(daysOfLetters, day)) kept.add(id);
        });
        return kept;
    }

    @Override
    public boolean isTrace(Entry entry) {
        return entry.kind() == Kind.FETCHED.ordinal();
    }

    @Override
    public long chunksLeaveFree() {
        return Usage.diskForLetters(quota);
    }

    @Override
    public Optional<Selection> urgent() {
        return Optional.of(Records.select(List.of(), Kind.ROSTER_ENTRY));
    }

    /** No stranger can sign these few bytes, and a release or a fetch mark is what makes room. */
    @Override
    public boolean mayUseReserve(Entry entry) {
        return entry.kind() == Kind.ROSTER_ENTRY.ordinal() || isTrace(entry);
    }

    @Override
    public void onOpened(Holdings holdings) throws IOException {
        var entries = new ArrayList<RosterEntry>();
        for (Listed line : holdings.list(Records.select(List.of(), Kind.ROSTER_ENTRY), 0, Integer.MAX_VALUE)) {
            if (holdings.get(line.id()).map(records::open).orElse(null) instanceof NewsroomRecord.OfRoster(var entry))
                entries.add(entry);
        }
        roster.add(entries);
        onChange.run();
    }

    @Override
    public void onStored(Entry entry, Holdings holdings) {
        switch (records.open(entry)) {
            case NewsroomRecord.OfRoster(RosterEntry signed) -> roster.add(List.of(signed));
            case NewsroomRecord.Mail(var _, Item item)
            when item.header().kind() == Item.Kind.LETTER -> unfetched.add(item.header());
            default -> {}
        }
        onChange.run();
    }

    @Override
    public boolean isMember(Address caller) {
        return roster.isDesk(caller);
    }

    @Override
    public boolean isFull(Holdings holdings) throws IOException {
        return !Usage.of(quota, holdings).hasRoomForLetter(quota);
    }

    @Override
    public int percentFull(Holdings holdings, long quota) throws IOException {
        return Usage.of(quota, holdings).percent();
    }

    Optional<Roster> roster() {
        return roster.get();
    }

    UnfetchedMail unfetched() {
        return unfetched;
    }

    Prices prices() {
        return prices;
    }

    /**
     * Junk looks like a tip that nobody has fetched. So a full host refuses new mail, until a person releases the old.
     *
     * @param daysEarlier by how much the item may be older than its letter
     */
    private boolean givesWay(Entry item, int daysEarlier, Holdings holdings) throws IOException {
        return roster.get()
                        .filter(held -> held.releases(item.expires() + daysEarlier))
                        .isPresent()
                && Usage.of(quota, holdings).of(item.account()).percent() >= HostStatus.NEARLY_FULL_PERCENT;
    }

    /** It holds at once, so that a host which cannot write still heeds it. */
    private void heedDismissal(NewsroomRecord record) {
        if (record instanceof NewsroomRecord.OfRoster(var entry) && entry.statement() instanceof RosterEntry.Dismissal)
            roster.add(List.of(entry));
    }

    private Admission admit(RosterEntry entry, Today today) {
        boolean isSecondFounding = entry.statement() instanceof RosterEntry.Founding
                && roster.get().filter(held -> !held.entries().contains(entry)).isPresent();
        if (isSecondFounding) return Admission.refusing(Refusal.Reason.NOT_ALLOWED);
        return needs(entry, today) ? Admission.GRANTED : Admission.refusing(Refusal.Reason.WRONG_DATE);
    }

    private boolean needs(RosterEntry entry, Today today) {
        return roster.get().map(held -> held.needs(entry, today.earliest())).orElse(true);
    }

    private Admission admitFrom(
            JournalistId journalist, Entry entry, Today today, int longestDays, Admission otherwise) {
        if (roster.isDismissed(journalist)) return Admission.refusing(Refusal.Reason.NOT_ALLOWED);
        boolean hasGoodDate = !today.hasExpired(entry.expires()) && entry.expires() - today.latest() <= longestDays;
        return hasGoodDate ? otherwise : Admission.refusing(Refusal.Reason.WRONG_DATE);
    }

    private long roomForMarks() {
        return quota / MARKS_SHARE + DIRECTORY_BYTES;
    }

    private boolean keepsMarksPastDate(Holdings holdings) {
        return holdings.bytesOf(Records.DIRECTORY) < roomForMarks() / 2;
    }

    private Optional<Refusal> roomForMark(Holdings holdings) {
        boolean hasRoom = holdings.bytesOf(Records.DIRECTORY) < roomForMarks();
        return hasRoom ? Optional.empty() : Optional.of(Refusal.of(Refusal.Reason.QUOTA));
    }

    private Admission admit(NewsroomRecord.Mail mail, Entry entry, Today today) {
        Roster held = roster.get().orElse(null);
        if (held == null) return Admission.refusing(Refusal.Reason.CATCHING_UP);
        Item.Header header = mail.item().header();
        // One clock that is ahead must not let in items that no reader will take for months.
        if (today.hasExpired(header.expires())
                || header.day() - 1 > today.earliest()
                || header.expires() > held.latestExpiryOfItem(header.day())) {
            return Admission.refusing(Refusal.Reason.WRONG_DATE);
        }
        int paid = records.paid(mail);
        return holdings -> prices.charge(holdings, entry.account(), mail.item().size(), paid);
    }

    /** That of an item which is not held is kept too, since the item may be on its way from another host. */
    private Admission admit(NewsroomRecord.Deletion deletion, Entry entry, Today today) {
        if (today.isInFuture(deletion.tombstone().header().day())) return Admission.refusing(Refusal.Reason.WRONG_DATE);
        int paid = records.paid(deletion);
        return holdings -> {
            if (holdings.holding(entry.id()).isAbsent()) return prices.charge(holdings, entry.account(), 0, paid);
            // The other hosts copy no record that lacks the base effort.
            return paid < 1 ? Optional.of(new Refusal(Refusal.Reason.PRICE, 1)) : Optional.empty();
        };
    }

    private static boolean isOnlyOf(Set<Kind> kinds, Selection selection) {
        return kinds.stream().map(Kind::ordinal).toList().containsAll(selection.kinds());
    }
}
