package org.hollowmere.newsroom.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.BaseEffort;
import org.hollowmere.newsroom.format.FetchMark;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.protocol.NewsroomRecord.Kind;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.record.Chunks;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.store.work.ProofOfWork;

/** How the store names, files and charges a newsroom's records. */
public record Records(NewsroomId newsroom) implements Format {
    /** The accounts. Files have their own, so that text gets through when they do not. */
    public static final Tag DIRECTORY = Tag.numbered(0);

    public static final Tag LETTERS = Tag.numbered(1);
    public static final Tag FILES = Tag.numbered(2);

    /** A prekey is in the box that has the number of its week. */
    private static final Tag ROSTER_BOX = Tag.numbered(-1);

    /** Apart, since a source of bac96f4a would take a release for a forgery, and read no later entry. */
    private static final Tag RELEASES_BOX = Tag.numbered(-2);

    public static RecordId idOf(ItemId item) {
        return new RecordId(item.reveal());
    }

    public static ItemId itemOf(RecordId record) {
        return new ItemId(record.reveal());
    }

    /** With its releases. Anyone may list it. */
    public static Selection wholeRoster() {
        return select(List.of(ROSTER_BOX, RELEASES_BOX), Kind.ROSTER_ENTRY).inlined();
    }

    /** The roster, with the prekeys of those weeks. Anyone may list it. */
    public static Selection directory(int firstWeek, int weeks) {
        var boxes = new ArrayList<>(List.of(ROSTER_BOX));
        for (int week = 0; week < weeks; week++) boxes.add(Tag.numbered(firstWeek + (long) week));
        return select(boxes, Kind.ROSTER_ENTRY, Kind.PREKEY).inlined();
    }

    /** The letters, notes and tombstones in those boxes, of which there must be one. Anyone may list them. */
    public static Selection inBoxes(List<MailboxTag> boxes) {
        List<Tag> tags = boxes.stream().map(box -> new Tag(box.reveal())).toList();
        return select(tags, Kind.LETTER, Kind.PROVISIONAL_LETTER, Kind.NOTE, Kind.DELETION);
    }

    public static Selection deletionsIn(MailboxTag box) {
        return select(List.of(new Tag(box.reveal())), Kind.DELETION).inlined();
    }

    /** Every letter and tombstone. It takes a {@link Credential}. */
    public static Selection letters() {
        return select(List.of(), Kind.LETTER, Kind.PROVISIONAL_LETTER, Kind.DELETION);
    }

    public static Selection select(List<Tag> boxes, Kind... kinds) {
        return Selection.of(Stream.of(kinds).map(Kind::ordinal).toList(), boxes);
    }

    public static Kind kindOf(Entry entry) {
        return Kind.values()[entry.kind()];
    }

    /** How many times the base effort the record's proof has. Only mail and deletions have one. */
    public int paid(NewsroomRecord record) {
        return switch (record) {
            case NewsroomRecord.Mail(long proof, Item item) -> paid(item.id(), proof, BaseEffort.of(item));
            case NewsroomRecord.Deletion(long proof, Tombstone tombstone) ->
                paid(tombstone.item(newsroom), proof, BaseEffort.PER_ITEM);
            default -> ProofOfWork.MAX_PRICE;
        };
    }

    /** For a host whose disk may have damaged a proof, since no other host copies a record without one. */
    public NewsroomRecord withBaseEffort(NewsroomRecord record) {
        NewsroomRecord tried = record;
        for (long proof = 0; paid(tried) < 1; proof++) {
            tried = switch (record) {
                case NewsroomRecord.Mail mail -> new NewsroomRecord.Mail(proof, mail.item());
                case NewsroomRecord.Deletion deletion -> new NewsroomRecord.Deletion(proof, deletion.tombstone());
                default -> throw new AssertionError("it needs no proof");
            };
        }
        return tried;
    }

    @Override
    public Entry verify(byte[] bytes) throws Malformed {
        NewsroomRecord record = NewsroomRecord.parse(bytes, newsroom);
        checkProof(record);
        return entryOf(record);
    }

    public void checkProof(NewsroomRecord record) throws Malformed {
        if (paid(record) < 1) throw new Malformed("a proof of work is too weak");
    }

    /** Of an entry that {@link #verify} or {@link #entryOf} has made. */
    public NewsroomRecord open(Entry entry) {
        try {
            return NewsroomRecord.parse(entry.bytes(), newsroom);
        } catch (Malformed e) {
            throw new IllegalArgumentException("the entry is not this newsroom's", e);
        }
    }

    /** It checks nothing. */
    public Entry entryOf(NewsroomRecord record) {
        byte[] bytes = record.toBytes();
        int kind = record.kind().ordinal();
        return switch (record) {
            case NewsroomRecord.OfRoster(RosterEntry entry) -> {
                int expires =
                        entry.statement() instanceof RosterEntry.Renewal renewal ? renewal.spentOn() : Entry.NEVER;
                var id = new RecordId(Suite.hash("roster entry", Encoding.bytesOf(entry.statement()::write)));
                Tag box = entry.statement() instanceof RosterEntry.Release ? RELEASES_BOX : ROSTER_BOX;
                yield Entry.of(id, 0, kind, box, expires, DIRECTORY, bytes);
            }
            case NewsroomRecord.Prekey(var _, WeeklyPrekey prekey) -> {
                var id = new RecordId(Suite.hash("prekey", prekey.journalist().reveal(), Bytes.of(prekey.week())));
                // A writer's clock may be a day behind.
                int expires = (int) Math.min(Entry.NEVER - 1, (prekey.week() + 1L) * Days.PER_WEEK + 1);
                yield Entry.of(id, prekey.rank(), kind, Tag.numbered(prekey.week()), expires, DIRECTORY, bytes);
            }
            case NewsroomRecord.Mail(var _, Item item) -> {
                Item.Header header = item.header();
                Tag account = header.kind() == Item.Kind.FILES ? FILES : LETTERS;
                long size = item.size() - item.manifest().sealedLength();
                yield new Entry(
                        idOf(item.id()),
                        0,
                        kind,
                        boxOf(header),
                        header.expires(),
                        account,
                        size,
                        chunksOf(item.manifest()),
                        Optional.empty(),
                        bytes);
            }
            case NewsroomRecord.Deletion(var _, Tombstone tombstone) -> {
                Item.Header header = tombstone.header();
                yield Entry.of(
                        idOf(tombstone.item(newsroom)),
                        Entry.TOMBSTONE,
                        kind,
                        boxOf(header),
                        header.expires(),
                        LETTERS,
                        bytes);
            }
            case NewsroomRecord.Fetched(var _, FetchMark mark) -> {
                // Anyone may ask for an id. A source must not be able to work it out, and see when each desk fetches.
                var id = new RecordId(Suite.hash("fetch mark", mark.signature()));
                yield Entry.of(id, 0, kind, new Tag(mark.letter().reveal()), mark.expires(), DIRECTORY, bytes);
            }
        };
    }

    private static int paid(ItemId id, long proof, long baseEffort) {
        return (int) Math.min(ProofOfWork.MAX_PRICE, ProofOfWork.effort(id, proof) / baseEffort);
    }

    private static Tag boxOf(Item.Header header) {
        return new Tag(header.listedBox().reveal());
    }

    private static Chunks chunksOf(Manifest manifest) {
        return new Chunks() {
            @Override
            public int count() {
                return manifest.chunks();
            }

            @Override
            public int length(int index) {
                return manifest.sealedLength(index);
            }

            @Override
            public boolean matches(int index, byte[] chunk) {
                return manifest.matches(index, chunk);
            }
        };
    }
}
