package org.hollowmere.core.netdb;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.tunnel.Lease;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** A floodfill that answers pings, stores nothing, and tells each asker what it is told to. */
public final class Liar extends Intruder {
    static final FloodfillTable PLACES = new FloodfillTable(Internet.PUBLIC);

    final RouterCard card;
    /** By asker. It claims that these, and itself, are all the floodfills there are. */
    Function<Endpoint, List<RouterCard>> floodfills = _ -> List.of();

    List<RouterCard> relays = List.of();
    long clockError;
    int syncsAnswered;

    public Liar(Town town, Endpoint endpoint) {
        super(town, endpoint);
        card = RouterCard.issue(
                town.crypto.signer(seed.reveal()),
                new Contact(links.id(), endpoint, null),
                FloodfillPolicy.ALWAYS,
                100_000,
                now(),
                town.crypto);
    }

    /** A well-signed card of a router that does not exist. */
    RouterCard invent(Endpoint at, boolean floodfill) {
        Crypto.Signer signer = town.crypto.signer(essentials.randomKey());
        var contact = new Contact(new RouterId(signer.publicKey()), at, null);
        return RouterCard.issue(
                signer,
                contact,
                floodfill ? FloodfillPolicy.ALWAYS : FloodfillPolicy.NEVER,
                100_000,
                now(),
                town.crypto);
    }

    /** As a floodfill, and as a relay. */
    void announceTo(Machine router) {
        byte[] question = new Sync.Question(0, new int[1], false, false, card.toBytes()).toBytes();
        Link link = dial(router);
        link.send(new WireWriter().u8(NetDbFrame.SYNC).i64(0).bytes(question).toBytes());
        link.send(NetDbFrame.of(NetDbFrame.REGISTER, card.toBytes()));
    }

    /** Stores a record under a new key, and looks it up. */
    public void pester(Contact floodfill) throws Malformed {
        LeaseRecord record = junk(600);
        var replyTo = new ReturnAddress(new Lease(card.contact(), 1, 0), essentials.randomKey());
        var lookup = new Request.Lookup(record.proof().key(), PLACES.place(floodfill.endpoint()), replyTo);
        post(floodfill, new Request.Store(record, null));
        post(floodfill, lookup);
    }

    /** A well-signed record under a new key. */
    LeaseRecord junk(int size) {
        byte[] ciphertext = new byte[size];
        Crypto.Signer signer = town.crypto.signer(essentials.randomKey());
        return new LeaseRecord(Proof.make(signer, 1, now(), ciphertext, town.crypto), ciphertext);
    }

    void post(Contact floodfill, Request request) throws Malformed {
        for (byte[] part : new RequestEnvelope(essentials, floodfill.id()).seal(request.toBytes())) {
            requireNonNull(links.dial(floodfill)).send(NetDbFrame.of(NetDbFrame.POST, part));
        }
    }

    @Override
    protected void onFrame(Link link, int type, WireReader body) throws Malformed {
        if (type == NetDbFrame.PING) {
            Calls.answer(link, body.i64(), new Pong(now() + clockError, link.endpoint(), true).toBytes());
        }
        if (type == NetDbFrame.SYNC) Calls.answer(link, body.i64(), lie(link.endpoint(), Sync.Question.read(body)));
    }

    private byte[] lie(Endpoint asker, Sync.Question question) {
        syncsAnswered++;
        var buckets = new LinkedHashMap<Integer, List<RouterCard>>();
        for (int i = 0; i < question.digests().length; i++) buckets.put(question.bucket(i), new ArrayList<>());
        var claimed = new ArrayList<>(floodfills.apply(asker));
        claimed.add(card);
        for (RouterCard other : claimed) {
            List<RouterCard> bucket = buckets.get(FloodfillTable.bucket(PLACES.place(other)));
            if (bucket != null) bucket.add(other);
        }
        return new Sync.Answer(true, buckets, relays).toBytes();
    }
}
