package org.hollowmere.newsroom.format;

import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** One statement of a newsroom's root key. A {@link Roster} is a set of them, so any copy of that key can add one. */
public record RosterEntry(Statement statement, byte[] signature) {
    private static final int VERSION = 1;
    private static final int FOUNDING = 0;
    private static final int HIRING = 1;
    private static final int DISMISSAL = 2;
    private static final int RENEWAL = 3;
    private static final int RELEASE = 4;

    public sealed interface Statement {
        void write(WireWriter out);
    }

    /**
     * A newsroom has one, unless two copies of its folder were migrated from different rosters.
     *
     * @param origin tells those apart. It is 0 for a newsroom that was not migrated.
     */
    public record Founding(String name, long origin) implements Statement {
        /** Whether the newsroom may hold mail of {@link ItemFormat#EARLY_1}. Any other migration has an odd origin. */
        public boolean hasEarlyMail() {
            return origin != 0 && origin % 2 == 0;
        }

        @Override
        public void write(WireWriter out) {
            Encoding.writeText(out.u8(FOUNDING).i64(origin), name);
        }
    }

    /** It holds only under the {@link Founding} of that origin. */
    public record Hiring(long origin, Journalist journalist) implements Statement {
        @Override
        public void write(WireWriter out) {
            journalist.write(out.u8(HIRING).i64(origin));
        }
    }

    /** It is final for that key. It keeps the name, so that a desk can still mark the place of their replies. */
    public record Dismissal(Journalist journalist) implements Statement {
        @Override
        public void write(WireWriter out) {
            journalist.write(out.u8(DISMISSAL));
        }
    }

    /**
     * Lets letters be sealed before the day {@code expires}. The highest number wins.
     *
     * @param signedOn by the signer's clock, so that a wrong date is noticed before it is published
     * @param dismissed repeats the dismissals, so that hosts which hide one must also hide every later renewal
     */
    public record Renewal(int number, int signedOn, int expires, int retentionDays, List<JournalistId> dismissed)
            implements Statement {
        private static Renewal read(WireReader in) throws Malformed {
            var renewal = new Renewal(
                    Encoding.number(in),
                    Encoding.number(in),
                    Encoding.number(in),
                    in.u8(),
                    Encoding.list(in, Roster.MAX_DISMISSALS, _ -> new JournalistId(in.bytes(Id.SIZE))));
            if (renewal.retentionDays < 1 || renewal.retentionDays > Roster.MAX_RETENTION_DAYS)
                throw new Malformed("mail is kept for 1 to " + Roster.MAX_RETENTION_DAYS + " days");
            if (renewal.expires > renewal.signedOn + (long) Roster.MAX_DAYS)
                throw new Malformed("a roster lasts for at most " + Roster.MAX_DAYS + " days");
            return renewal;
        }

        /** The day on which the last mail that was sealed under it expires. */
        public int spentOn() {
            return expires + retentionDays;
        }

        @Override
        public void write(WireWriter out) {
            out.u8(RENEWAL).u32(number).u32(signedOn).u32(expires).u8(retentionDays);
            Encoding.writeIds(out, dismissed);
        }
    }

    /** Lets hosts that are nearly full erase the mail that had expired by that day, even if no desk has fetched it. */
    public record Release(int day) implements Statement {
        @Override
        public void write(WireWriter out) {
            out.u8(RELEASE).u32(day);
        }
    }

    /** Refuses a statement that no reader would accept. */
    public static RosterEntry sign(Seed root, Statement statement) throws Malformed {
        var newsroom = NewsroomId.of(root);
        byte[] signature = Suite.sign(root, "roster entry", newsroom.reveal(), Encoding.bytesOf(statement::write));
        return Encoding.whole(Encoding.bytesOf(new RosterEntry(statement, signature)::write), in -> read(in, newsroom));
    }

    public static RosterEntry read(WireReader in, NewsroomId newsroom) throws Malformed {
        Encoding.version(in, VERSION, VERSION);
        byte[] statement = in.blob();
        byte[] signature = in.bytes(Crypto.SIGNATURE);
        Suite.verify(newsroom.reveal(), signature, "roster entry", newsroom.reveal(), statement);
        return new RosterEntry(Encoding.whole(statement, RosterEntry::readStatement), signature);
    }

    public void write(WireWriter out) {
        out.u8(VERSION).blob(Encoding.bytesOf(statement::write)).bytes(signature);
    }

    /** The signature follows from the statement. */
    @Override
    public boolean equals(Object other) {
        return other instanceof RosterEntry entry && statement.equals(entry.statement);
    }

    @Override
    public int hashCode() {
        return statement.hashCode();
    }

    private static Statement readStatement(WireReader in) throws Malformed {
        return switch (in.u8()) {
            case FOUNDING -> {
                long origin = in.i64();
                yield new Founding(NewsroomFormat.name(Encoding.text(in)), origin);
            }
            case HIRING -> new Hiring(in.i64(), Journalist.read(in));
            case DISMISSAL -> new Dismissal(Journalist.read(in));
            case RENEWAL -> Renewal.read(in);
            case RELEASE -> new Release(Encoding.number(in));
            default -> throw new Malformed("unknown code");
        };
    }
}
