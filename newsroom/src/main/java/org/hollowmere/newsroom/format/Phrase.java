package org.hollowmere.newsroom.format;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Suite;

/** All that a source keeps: nine words, which hold 90 random bits and a checksum of 9. */
public final class Phrase {
    public static final int WORDS = 9;

    private static final int RANDOM_BITS = 90;
    private static final int CHECK_BITS = WORDS * Words.BITS - RANDOM_BITS;
    private static final int ENTROPY_BYTES = 12;

    /** The numbers that people put before a phrase's words are shorter. */
    private static final Pattern AMOUNT = Pattern.compile("[0-9]{3,}");

    /** The words around a phrase may be in the list too. */
    private static final int RUNS_PER_PHRASE = 16;

    /** What is wrong with a phrase that someone typed. */
    public static final class Mistyped extends Exception {
        private static final long serialVersionUID = 1;

        public enum Mistake {
            WORD_COUNT,
            UNKNOWN_WORD,
            CHECKSUM
        }

        public final Mistake mistake;

        /** How many words there were, or which of them, from 1, is unknown. */
        public final int number;

        Mistyped(Mistake mistake, int number) {
            super(mistake.name(), null, false, false);
            this.mistake = mistake;
            this.number = number;
        }
    }

    /** What one guess at a phrase costs. Its checksum says which it is, by the mask that has been added to it. */
    private enum Kind {
        /** RFC 9106's choice for machines with little memory. A phone's browser may end a tab that takes more. */
        CURRENT(0x155, new Argon2id(3, 64)),
        /** No longer made, but sources hold such phrases. */
        FIRST(0, new Argon2id(3, 256));

        final int mask;

        @SuppressWarnings("ImmutableEnumChecker") // It is a record of two numbers.
        final Argon2id cost;

        Kind(int mask, Argon2id cost) {
            this.mask = mask;
            this.cost = cost;
        }
    }

    private final BigInteger entropy;
    private final Kind kind;

    private Phrase(BigInteger entropy, Kind kind) {
        this.entropy = entropy;
        this.kind = kind;
    }

    public static Phrase generate(RandomGenerator random) {
        var drawn = new BigInteger(1, Bytes.random(random, ENTROPY_BYTES));
        return new Phrase(drawn.shiftRight(Byte.SIZE * ENTROPY_BYTES - RANDOM_BITS), Kind.CURRENT);
    }

    /** Case does not matter, and anything but a letter separates words. */
    public static Phrase parse(String text) throws Mistyped {
        return parse(wordsOf(text));
    }

    /**
     * Whether a text has a whole phrase in it. Of other runs of nine of the list's words one in 256 passes for one, and a ledger
     * has hundreds. So a run counts only if it looks like a phrase, and a right checksum only among few runs.
     */
    public static boolean isAnyIn(String text) {
        List<List<String>> runs = AMOUNT.splitAsStream(text)
                .map(Phrase::wordsOf)
                .flatMap(words ->
                        IntStream.rangeClosed(WORDS, words.size()).mapToObj(end -> words.subList(end - WORDS, end)))
                .filter(Phrase::looksRandom)
                .toList();
        long valid = runs.stream().filter(Phrase::isPhrase).count();
        return valid > 0 && runs.size() <= valid * RUNS_PER_PHRASE;
    }

    /** One phrase in a million has fewer different words. */
    private static boolean looksRandom(List<String> run) {
        return run.stream().allMatch(word -> Collections.binarySearch(Words.ALL, word) >= 0)
                && run.stream().distinct().count() >= WORDS - 2;
    }

    /** Whether a text has all but two of these words close together, in any order, or all with no spaces. The rest could be guessed. */
    public boolean isMostlyIn(String text) {
        List<String> own = wordsOf(revealText());
        List<String> words = wordsOf(text);
        if (String.join("", words).contains(String.join("", own))) return true;
        return IntStream.range(0, words.size())
                .mapToObj(start -> words.subList(start, Math.min(words.size(), start + 3 * WORDS)))
                .anyMatch(near -> own.stream().filter(near::contains).count() >= WORDS - 2);
    }

    private static boolean isPhrase(List<String> words) {
        try {
            var _ = parse(words);
            return true;
        } catch (Mistyped _) {
            return false;
        }
    }

    private static List<String> wordsOf(String text) {
        return Pattern.compile("\\P{L}+")
                .splitAsStream(text.toLowerCase(Locale.ROOT))
                .filter(word -> !word.isEmpty())
                .toList();
    }

    private static Phrase parse(List<String> words) throws Mistyped {
        if (words.size() != WORDS) throw new Mistyped(Mistyped.Mistake.WORD_COUNT, words.size());
        BigInteger bits = BigInteger.ZERO;
        for (int i = 0; i < WORDS; i++) {
            int index = Collections.binarySearch(Words.ALL, words.get(i));
            if (index < 0) throw new Mistyped(Mistyped.Mistake.UNKNOWN_WORD, i + 1);
            bits = bits.shiftLeft(Words.BITS).or(BigInteger.valueOf(index));
        }
        for (Kind kind : Kind.values()) {
            var phrase = new Phrase(bits.shiftRight(CHECK_BITS), kind);
            if (phrase.bits().equals(bits)) return phrase;
        }
        throw new Mistyped(Mistyped.Mistake.CHECKSUM, 0);
    }

    public String revealText() {
        BigInteger bits = bits();
        return IntStream.rangeClosed(1, WORDS)
                .map(i -> bits.shiftRight((WORDS - i) * Words.BITS).intValue() & (Words.ALL.size() - 1))
                .mapToObj(Words.ALL::get)
                .collect(Collectors.joining(" "));
    }

    /** Takes up to a second. One phrase gives unrelated keys at two newsrooms. */
    public SourceKeys stretch(NewsroomId newsroom) {
        byte[] salt = Arrays.copyOf(Suite.hash("phrase salt", newsroom.reveal()), Argon2id.SALT);
        return new SourceKeys(
                newsroom, new Seed(Platform.current().argon2id(kind.cost, Bytes.ascii(revealText()), salt)));
    }

    @Override
    public String toString() {
        return "Phrase[hidden]";
    }

    private BigInteger bits() {
        byte[] bytes = new byte[ENTROPY_BYTES];
        for (int i = 0; i < bytes.length; i++) {
            bytes[bytes.length - 1 - i] = entropy.shiftRight(Byte.SIZE * i).byteValue();
        }
        int check = Bytes.u16(Suite.hash("phrase checksum", bytes), 0) >>> (Short.SIZE - CHECK_BITS);
        return entropy.shiftLeft(CHECK_BITS).or(BigInteger.valueOf(check ^ kind.mask));
    }
}
