package org.hollowmere.newsroom.format;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * The changes that led to a roster, and that no other roster may undo unawares. Two copies of the administrator's folder
 * can each sign rosters, and their numbers do not show that one has missed what the other did.
 *
 * @param since the number of the roster after which none is left out
 */
public record Changes(int since, List<Change> oldestFirst) {
    private static final int MAX = 128;

    public enum Kind {
        HOST_ADDED,
        HOST_REMOVED,
        JOURNALIST_REMOVED,
        JOURNALIST_ADDED,
        /** Its subject is the newsroom. */
        RETENTION_CHANGED,
        /** Listed by a roster that changes nothing else, since mail may be sealed under it. Its subject is the newsroom. */
        RENEWED,
        /** Says since which roster a host has been named, if the list begins too late to show it. That is 1 for a first host. */
        HOST_NAMED,
        /** Another copy of the folder lacked the host, and may have removed it or never known it. */
        HOST_DOUBTED
    }

    /**
     * The {@code roster} that made it was signed {@code at} these Unix milliseconds, by the signer's clock. That is 0 for a
     * change that it did not list itself.
     *
     * @param hostNumber by which people know an added host, or 0 if that was not signed
     */
    public record Change(Kind kind, Id subject, int roster, long at, int hostNumber) {
        /** Stands for the kind of an addition that ends with the host's number. */
        private static final int NUMBERED_HOST_ADDED = 128;

        public Change(Kind kind, Id subject, int roster, long at) {
            this(kind, subject, roster, at, 0);
        }

        static Change read(WireReader in) throws Malformed {
            int code = in.u8();
            boolean numbered = code == NUMBERED_HOST_ADDED;
            if (!numbered && code >= Kind.values().length) throw new Malformed("unknown code");
            Kind kind = numbered ? Kind.HOST_ADDED : Kind.values()[code];
            byte[] id = in.bytes(Id.SIZE);
            Id subject = switch (kind) {
                case HOST_ADDED, HOST_REMOVED, HOST_NAMED, HOST_DOUBTED -> new Address(id);
                case JOURNALIST_REMOVED, JOURNALIST_ADDED -> new JournalistId(id);
                case RETENTION_CHANGED, RENEWED -> new NewsroomId(id);
            };
            var change = new Change(kind, subject, Encoding.number(in), in.i64(), numbered ? Encoding.number(in) : 0);
            if (numbered && change.hostNumber == 0) throw new Malformed("hosts are numbered from 1");
            return change;
        }

        void write(WireWriter out) {
            out.u8(hostNumber == 0 ? kind.ordinal() : NUMBERED_HOST_ADDED);
            out.bytes(subject.reveal()).u32(roster).i64(at);
            if (hostNumber != 0) out.u32(hostNumber);
        }
    }

    /** For a first roster, and for one of version 2. */
    public static Changes noneSince(int roster) {
        return new Changes(roster, List.of());
    }

    public Changes and(Collection<Change> more) {
        List<Change> all = Stream.concat(oldestFirst.stream(), more.stream())
                .distinct()
                .sorted(Comparator.comparingInt(Change::roster))
                .toList();
        int excess = all.size() - MAX;
        if (excess <= 0) return new Changes(since, all);
        return new Changes(Math.max(since, all.get(excess - 1).roster), all.subList(excess, all.size()));
    }

    /** Those of the other's that these lack, and have not merely forgotten. */
    public List<Change> missedOf(Changes other) {
        return other.oldestFirst.stream()
                .filter(change -> !oldestFirst.contains(change) && (oldestFirst.size() < MAX || change.roster > since))
                .toList();
    }

    /**
     * A full list takes every change of a low number for one that it has forgotten, though an old copy of the folder may
     * have signed it today. Such a change is given this {@code number}, so that the other has missed it. It is known by
     * being later than the median of the other's, which a few wrong dates do not move.
     */
    public Changes renumberedFor(Changes other, int number) {
        if (other.oldestFirst.size() < MAX) return this;
        long median = other.oldestFirst.stream().mapToLong(Change::at).sorted().toArray()[MAX / 2];
        return new Changes(
                since,
                oldestFirst.stream()
                        .map(change -> change.roster <= other.since
                                        && change.at > median
                                        && !other.oldestFirst.contains(change)
                                ? new Change(change.kind, change.subject, number, change.at, change.hostNumber)
                                : change)
                        .toList());
    }

    public boolean has(Kind kind, Id subject) {
        return of(kind).anyMatch(change -> change.subject.equals(subject));
    }

    public Stream<Change> of(Kind kind) {
        return oldestFirst.stream().filter(change -> change.kind == kind);
    }

    static Changes read(WireReader in) throws Malformed {
        return new Changes(Encoding.number(in), Encoding.list(in, MAX, Change::read));
    }

    void write(WireWriter out) {
        Encoding.writeList(out.u32(since), oldestFirst, Change::write);
    }
}
