package org.hollowmere.core.netdb;

import java.nio.charset.StandardCharsets;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** Cards, as bytes and as text, and the questions and answers that carry them. */
public final class CardTarget implements Target {
    private final Crypto crypto = new ClearCrypto();
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(4)) {
            case 0 -> file(RouterCard.parse(RouterCard.read(in.rest(), crypto).revealText(), crypto));
            case 1 -> RouterCard.parse(new String(in.rest(), StandardCharsets.UTF_8), crypto);
            case 2 -> {
                Sync.Question question = Sync.Question.read(new WireReader(in.rest()));
                for (int i = 0; i < question.digests().length; i++) table.digest(question.bucket(i));
            }
            default -> {
                Sync.Answer answer =
                        Sync.Answer.read(new WireReader(in.rest()), bytes -> RouterCard.read(bytes, crypto));
                answer.buckets().values().forEach(cards -> cards.forEach(this::file));
                answer.relays().forEach(this::file);
            }
        }
    }

    private void file(RouterCard card) {
        table.put(card);
        if (!table.closest(table.place(card), 8).getFirst().equals(card)) {
            throw new AssertionError("it is not in its place");
        }
    }
}
