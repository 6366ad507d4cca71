package org.hollowmere.newsroom.format;

import java.util.Arrays;
import java.util.OptionalInt;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Suite;

/**
 * The token that deletes a letter: a random salt, and the letter's number encrypted for those who have the key of its box.
 * A tombstone shows the token, so they can number their next letter past a deleted one, and a host cannot invent one.
 */
final class DeleteToken {
    /** Higher numbers are not told apart, so that one who has the key cannot use up all the numbers with one tombstone. */
    static final int MAX_NUMBER = 0xffff;

    private static final int SALT = Seed.SIZE - Short.BYTES - Crypto.TAG;

    private DeleteToken() {}

    static Seed of(Seed boxKey, int number, Seed drawn) {
        byte[] salt = Arrays.copyOf(drawn.reveal(), SALT);
        byte[] plain = new WireWriter().u16(Math.min(number, MAX_NUMBER)).toBytes();
        return new Seed(new WireWriter()
                .bytes(salt)
                .bytes(Suite.seal(key(boxKey, salt), 0, plain))
                .toBytes());
    }

    /** Empty unless it was made with that key. */
    static OptionalInt numberIn(Seed token, Seed boxKey) {
        try {
            var in = new WireReader(token.reveal());
            return OptionalInt.of(new WireReader(Suite.open(key(boxKey, in.bytes(SALT)), 0, in.rest())).u16());
        } catch (Malformed _) {
            return OptionalInt.empty();
        }
    }

    private static byte[] key(Seed boxKey, byte[] salt) {
        return Suite.derive(boxKey.reveal(), "letter delete token", salt);
    }
}
