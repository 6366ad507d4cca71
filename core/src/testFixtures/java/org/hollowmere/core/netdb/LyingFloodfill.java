package org.hollowmere.core.netdb;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/** A floodfill that answers pings, stores nothing, and tells each asker what it is told to. */
public class LyingFloodfill extends AnsweringIntruder {
    public static final FloodfillTable PLACES = new FloodfillTable(Internet.PUBLIC);

    public final RouterInfo routerInfo;
    /** By asker. It claims that these, and itself, are all the floodfills there are. */
    public Function<Endpoint, List<RouterInfo>> floodfills = _ -> List.of();

    public List<RouterInfo> relays = List.of();
    public long clockError;
    public int syncsAnswered;

    public LyingFloodfill(VirtualNetwork network, Endpoint endpoint) {
        super(network, endpoint);
        routerInfo = RouterInfo.issue(
                network.crypto.signer(seed.reveal()),
                new Contact(links.id(), endpoint, null),
                FloodfillPolicy.ALWAYS,
                100_000,
                now(),
                network.crypto);
    }

    /** A well-signed router info of a router that does not exist. */
    public RouterInfo invent(Endpoint at, boolean floodfill) {
        return invent(at, floodfill, 100_000);
    }

    public RouterInfo invent(Endpoint at, boolean floodfill, int upKbit) {
        Crypto.Signer signer = network.crypto.signer(env.randomKey());
        var contact = new Contact(new RouterId(signer.publicKey()), at, null);
        return RouterInfo.issue(
                signer,
                contact,
                floodfill ? FloodfillPolicy.ALWAYS : FloodfillPolicy.NEVER,
                upKbit,
                now(),
                network.crypto);
    }

    /** As a floodfill, and as a relay. */
    public void announceTo(Machine router) {
        byte[] question = new MembershipSync.Question(0, new int[1], false, false, routerInfo.toBytes()).toBytes();
        Link link = dial(router);
        link.send(new WireWriter().u8(NetDbFrame.SYNC).i64(0).bytes(question).toBytes());
        link.send(NetDbFrame.of(NetDbFrame.REGISTER, routerInfo.toBytes()));
    }

    /** Stores a record under a new key, and looks it up. */
    public void pester(Contact floodfill) throws Malformed {
        LeaseRecord record = junk(600);
        var replyTo = new ReturnAddress(new Lease(routerInfo.contact(), 1, 0), env.randomKey());
        var lookup = new NetDbRequest.Lookup(record.freshness().key(), PLACES.position(floodfill.endpoint()), replyTo);
        post(floodfill, new NetDbRequest.Store(record, null));
        post(floodfill, lookup);
    }

    /** A well-signed record under a new key. */
    public LeaseRecord junk(int size) {
        byte[] ciphertext = new byte[size];
        Crypto.Signer signer = network.crypto.signer(env.randomKey());
        return new LeaseRecord(
                FreshnessSignature.make(signer, Slot.SOLE, 1, now(), ciphertext, network.crypto), ciphertext);
    }

    public void post(Contact floodfill, NetDbRequest request) throws Malformed {
        for (byte[] part : new RequestEnvelope(env, floodfill.id()).seal(request.toBytes())) {
            requireNonNull(links.dial(floodfill)).send(NetDbFrame.of(NetDbFrame.POST, part));
        }
    }

    @Override
    protected long claimedTime() {
        return now() + clockError;
    }

    @Override
    protected MembershipSync.Answer answer(Endpoint asker, MembershipSync.Question question) {
        syncsAnswered++;
        var buckets = new LinkedHashMap<Integer, List<RouterInfo>>();
        for (int i = 0; i < question.digests().length; i++) buckets.put(question.bucket(i), new ArrayList<>());
        var claimed = new ArrayList<>(floodfills.apply(asker));
        claimed.add(routerInfo);
        for (RouterInfo other : claimed) {
            List<RouterInfo> bucket = buckets.get(FloodfillTable.bucket(PLACES.position(other)));
            if (bucket != null) bucket.add(other);
        }
        return new MembershipSync.Answer(true, buckets, relays);
    }
}
