package org.hollowmere.newsroom.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * The secret behind one item of files. The files are joined, padded, and encrypted in chunks that are numbered by
 * their nonces, so that any chunk can be made or read without those before it.
 *
 * @param length of the files together, before padding
 * @param format that of the letter which links them
 */
public record FilesKey(Seed secret, int day, int expires, long length, ItemFormat format) {
    /** Hosts cannot see which files are a letter's, so they keep with it all that are this many days older at most. */
    public static final int MAX_DAYS_BEFORE_LETTER = ResumeNote.LIFETIME_DAYS;

    /** For a clock that was corrected at midnight. */
    public static final int MAX_DAYS_AFTER_LETTER = 1;

    private static final int MIN_PADDED = 64 << 10;

    /** Where the content tag begins in the secret of a tip's files. */
    private static final int TAG_AT = Seed.SIZE / 2;

    /** Reads the joined files at any place. */
    @FunctionalInterface
    public interface Plaintext {
        byte[] read(long offset, int length) throws IOException;
    }

    public FilesKey(Seed secret, int day, int expires, long length) {
        this(secret, day, expires, length, ItemFormat.CURRENT);
    }

    /**
     * Half of it is random, and half is the same whenever this source sends these files, so that a desk can recognise a
     * repeat without fetching it. Only those who can open the files see that half, so nobody can test a guess with it.
     */
    public static Seed secretFor(FilesDigest files, SourceKeys source, RandomGenerator random) {
        byte[] secret = Seed.generate(random).reveal();
        System.arraycopy(files.keyedBy(source), 0, secret, TAG_AT, Seed.SIZE - TAG_AT);
        return new Seed(secret);
    }

    static FilesKey read(WireReader in, ItemFormat format) throws Malformed {
        var key =
                new FilesKey(new Seed(in.bytes(Seed.SIZE)), Encoding.number(in), Encoding.number(in), in.i64(), format);
        if (key.length < 0 || key.length > Manifest.MAX_LENGTH) throw new Malformed("the files are too long");
        var _ = Encoding.whole(key.header().toBytes(), Item.Header::read);
        return key;
    }

    void write(WireWriter out) {
        out.bytes(secret.reveal()).u32(day).u32(expires).i64(length);
    }

    /** Whether hosts would keep these files with a letter of that day, and its readers would accept them. */
    public boolean suitsLetterOf(int letterDay) {
        return letterDay < expires
                && letterDay - day <= MAX_DAYS_BEFORE_LETTER
                && day - letterDay <= MAX_DAYS_AFTER_LETTER;
    }

    /** Padmé (Nikitin et al. 2019): shows about log log of the length in bits, and adds at most 3.2%. */
    public long paddedLength() {
        long least = Math.max(length, MIN_PADDED);
        int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(least);
        long step = 1L << (exponent - (Integer.SIZE - Integer.numberOfLeadingZeros(exponent)));
        return Math.ceilDiv(least, step) * step;
    }

    /** Encrypts all of the files once, and keeps only the hashes. */
    public Item describe(NewsroomId newsroom, Plaintext files) throws IOException {
        var hashes = new WireWriter();
        int chunks = Manifest.chunksIn(paddedLength());
        for (int i = 0; i < chunks; i++) hashes.bytes(Manifest.hash(seal(i, files)));
        var manifest = new Manifest(paddedLength(), hashes.toBytes());
        return Item.ofFiles(newsroom, header(), manifest);
    }

    /**
     * Encrypts one chunk again. It is empty if the files have changed since {@link #describe}: two texts under one
     * nonce must never leave the machine.
     */
    public Optional<byte[]> chunk(Manifest manifest, int index, Plaintext files) throws IOException {
        return Optional.of(seal(index, files)).filter(ciphertext -> manifest.matches(index, ciphertext));
    }

    /** The last chunks end in padding. */
    public byte[] open(int index, byte[] ciphertext) throws Malformed {
        return Suite.open(chunkKey(), index, ciphertext);
    }

    /**
     * Tells whether a stored tip with these files says the same. It needs their secret, so once the {@link ResumeNote} has
     * gone, someone who has the phrase cannot test a guess at the text.
     */
    public long tagOf(String text, List<Letter.Attachment> attachments) {
        return tag(secret.reveal(), "text tag", text, attachments);
    }

    /** The same for two tips of one source that have the same text and files, though under different keys. */
    public long fingerprintOf(String text, List<Letter.Attachment> attachments) {
        return tag(Arrays.copyOfRange(secret.reveal(), TAG_AT, Seed.SIZE), "fingerprint", text, attachments);
    }

    private static long tag(byte[] key, String label, String text, List<Letter.Attachment> attachments) {
        var said = new WireWriter();
        Encoding.writeText(said, text);
        Encoding.writeList(said, attachments, (each, _) -> each.write(said, ItemFormat.CURRENT));
        return Bytes.i64(Suite.derive(key, label, said.toBytes()), 0);
    }

    Item.Header header() {
        var box = new MailboxTag(Suite.derive(secret.reveal(), "files box"));
        return Item.Header.of(Item.Kind.FILES, box, day, expires, deleteToken()).in(format);
    }

    Seed deleteToken() {
        return new Seed(Suite.derive(secret.reveal(), "files delete token"));
    }

    private byte[] seal(int index, Plaintext files) throws IOException {
        long offset = (long) index * Manifest.CHUNK;
        int real = Math.clamp(length - offset, 0, Manifest.CHUNK);
        int padded = (int) Math.min(Manifest.CHUNK, paddedLength() - offset);
        byte[] text = real == 0 ? new byte[0] : files.read(offset, real);
        return Suite.seal(chunkKey(), index, text.length == padded ? text : Arrays.copyOf(text, padded));
    }

    private byte[] chunkKey() {
        return Suite.derive(secret.reveal(), "files key");
    }
}
