package org.hollowmere.core.netdb.record;

import java.nio.charset.StandardCharsets;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** Router infos, as bytes and as text, and the requests and replies that carry them. */
public final class RouterInfoTarget implements Target {
    private final Crypto crypto = new ClearCrypto();
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(4)) {
            case 0 -> file(RouterInfo.parse(RouterInfo.read(in.rest(), crypto).revealText(), crypto));
            case 1 -> RouterInfo.parse(new String(in.rest(), StandardCharsets.UTF_8), crypto);
            case 2 -> {
                MembershipSync.Question question = MembershipSync.Question.read(new WireReader(in.rest()));
                for (int i = 0; i < question.digests().length; i++) question.matches(table, i);
            }
            default -> {
                MembershipSync.Answer answer =
                        MembershipSync.Answer.read(new WireReader(in.rest()), bytes -> RouterInfo.read(bytes, crypto));
                answer.buckets().values().forEach(routerInfos -> routerInfos.forEach(this::file));
                answer.relays().forEach(this::file);
            }
        }
    }

    private void file(RouterInfo routerInfo) {
        table.put(routerInfo);
        if (!table.closest(table.position(routerInfo), 8).getFirst().equals(routerInfo)) {
            throw new AssertionError("it is not in its place");
        }
    }
}
