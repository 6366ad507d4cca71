package org.hollowmere.newsroom.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Suite;

/** The newsroom, source and letters of the test vectors. Nothing in it is random. */
final class Example {
    static final int DAY = 20_820;
    static final Seed ROOT = seed(1);
    static final Seed HOST = seed(2);
    static final Seed ADA = seed(4);
    static final Seed BEN = seed(5);
    static final DecryptionKey ADAS_KEY = new DecryptionKey(seed(6));
    static final DecryptionKey BENS_KEY = new DecryptionKey(seed(7));
    static final NewsroomId NEWSROOM = NewsroomId.of(ROOT);
    static final Phrase PHRASE = parse("scrap pond addict trash become silk actor sea portion");
    static final SourceKeys SOURCE = PHRASE.stretch(NEWSROOM);
    static final FilesKey FILES = new FilesKey(seed(8), DAY, DAY + 31, 300_000);

    private Example() {}

    private static Phrase parse(String phrase) {
        try {
            return Phrase.parse(phrase);
        } catch (Phrase.Mistyped e) {
            throw new AssertionError(e);
        }
    }

    static Seed seed(int fill) {
        byte[] bytes = new byte[Seed.SIZE];
        Arrays.fill(bytes, (byte) fill);
        return new Seed(bytes);
    }

    static Address address(Seed seed) {
        return seed.address(Suite.crypto());
    }

    /** Draw number i is the start of SHA-256 of the name and i. */
    static RandomGenerator random(String name) {
        return new RandomGenerator() {
            private int draws;

            @Override
            public void nextBytes(byte[] bytes) {
                byte[] hash = Suite.crypto()
                        .hash(Bytes.ascii(name), new WireWriter().u32(draws++).toBytes());
                System.arraycopy(Arrays.copyOf(hash, bytes.length), 0, bytes, 0, bytes.length);
            }

            @Override
            public long nextLong() {
                throw new UnsupportedOperationException("the format draws only bytes");
            }
        };
    }

    static Roster roster(int number, Journalist... journalists) throws Malformed {
        var statements = new ArrayList<RosterEntry.Statement>();
        statements.add(new RosterEntry.Founding("The Courier", 0));
        statements.add(new RosterEntry.Renewal(number, DAY, DAY + 30, 30, List.of()));
        for (Journalist each : journalists) statements.add(new RosterEntry.Hiring(0, each));
        return Roster.of(NEWSROOM, signed(statements.toArray(RosterEntry.Statement[]::new)))
                .orElseThrow();
    }

    static Roster withoutBen() throws Malformed {
        var renewal = new RosterEntry.Renewal(2, DAY, DAY + 30, 30, List.of(ben().id()));
        return roster(1, ada(), ben()).with(signed(new RosterEntry.Dismissal(ben()), renewal));
    }

    static List<RosterEntry> signed(RosterEntry.Statement... statements) throws Malformed {
        var entries = new ArrayList<RosterEntry>();
        for (RosterEntry.Statement each : statements) entries.add(RosterEntry.sign(ROOT, each));
        return entries;
    }

    static Journalist ada() {
        return new Journalist(JournalistId.of(ADA), "Ada");
    }

    static Journalist ben() {
        return new Journalist(JournalistId.of(BEN), "Ben");
    }

    static KeyDirectory directory() throws Malformed {
        return new KeyDirectory(
                roster(1, ada(), ben()),
                List.of(
                        WeeklyPrekey.sign(NEWSROOM, ADA, Days.week(DAY), 0, ADAS_KEY.publicKey()),
                        WeeklyPrekey.sign(NEWSROOM, BEN, Days.week(DAY), 0, BENS_KEY.publicKey())));
    }

    /** Byte i is i mod 251. */
    static byte[] plaintext(long offset, int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) bytes[i] = (byte) ((offset + i) % 251);
        return bytes;
    }

    static Item files() throws IOException {
        return FILES.describe(NEWSROOM, Example::plaintext);
    }

    static Letter tipLetter() throws IOException {
        var attachments = List.of(new Letter.Attachment("ledger.csv", FILES.length(), Treatment.UNTOUCHED));
        return new Letter(
                SOURCE.thread(), null, 0, 0, DAY, "The ledger is real.", attachments, FilesLink.of(FILES, files()));
    }

    static Item tip() throws IOException, Malformed {
        return SealedLetter.tip(tipLetter(), SOURCE, directory(), false, random("tip"));
    }

    static Letter replyLetter() {
        return new Letter(SOURCE.thread(), ada().id(), 0, 1, DAY, "Thank you.", List.of(), null);
    }

    static Item reply() throws Malformed {
        return SealedLetter.reply(replyLetter(), ADA, directory(), random("reply"));
    }
}
