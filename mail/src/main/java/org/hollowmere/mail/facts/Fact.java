package org.hollowmere.mail.facts;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record about mail. Facts merge by union, in any order and any number of times, and outlive their mail. */
public sealed interface Fact {
    /** Of the entries or keys in one fact. */
    int MAX_ENTRIES = 4096;

    /**
     * Under which names the keyed messages of one letter are shown. A storage keeps only a letter's highest pick, by ballot and then
     * by count. A letter with more than {@link #MAX_ENTRIES} keys still has one pick.
     *
     * @param ballot below 2^39. It is 0 for a pick that a move or an upgrade has derived.
     * @param count below 2^24. It rises with each pick under one ballot.
     */
    record Pick(Position letter, long stream, long ballot, long count, List<Copy> copies) implements Fact {
        /** It is shown under its own name, or alone under another. That is null if another copy is shown for it. */
        public record Copy(long seq, Key key, @Nullable MessageName shownAs) {}

        public long rank() {
            return ballot << 24 | count;
        }
    }

    /** A reader went past these messages of a stream, or of a {@link Series}, without them, on its way through that letter. */
    record Skip(Position letter, long stream, List<Range> ranges) implements Fact {
        public record Range(long first, long last) {}
    }

    /**
     * A reader's label was used for the stream of that letter. A letter may have several, which differ in their times.
     *
     * @param label as text
     * @param last the letter's last {@code seq}
     * @param at the network's time at which it was stored, or that at which it was shown, rounded down to 12 hours
     */
    record Label(Position letter, String label, long stream, long last, long at) implements Fact {
        public static Label of(StoredLetter letter, String label, long at) {
            return new Label(letter.position(), label, letter.stream(), letter.last(), at);
        }

        /** A use of which no more is known. */
        public static Label numbered(Position record, long number, long stream, long at) {
            return new Label(record, LabelUses.numbered(number), stream, -1, at);
        }

        /** The same, with a hash in place of its label. */
        public Label withoutText() {
            return new Label(letter, LabelUses.numbered(number()), stream, last, at);
        }

        /** That hash. */
        public long number() {
            return LabelUses.numberOf(label);
        }
    }

    /** What applications have acknowledged, as they sent it. */
    record Ack(List<Entry> entries) implements Fact {
        /**
         * One stream is acknowledged up to {@code seq}.
         *
         * @param sentBy it reaches only letters that were sent by this time
         * @param isExact whether it names its own message for certain. Otherwise it passes that one too, as it does those before it.
         */
        public record Entry(long stream, long seq, long sentBy, boolean isExact) {}
    }

    /** These keys are acknowledged for good. */
    record Done(List<Key> keys) implements Fact {}

    /** Every letter by address whose position began before this second is erased. It is written by {@link FactStore#raiseFloor}. */
    record Floor(long began) implements Fact {}
}
