package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.Vectors.assertSameFields;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.hollowmere.core.Vectors;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.Pong;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.membership.server.DialBackServer;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;

class MembershipVectorsTest {
    private final Vectors vectors = new Vectors("membership");
    private final Crypto crypto = vectors.env().crypto();

    @Test
    void writesAndReadsThePublishedVectors() throws Exception {
        vectors.section("Router infos, issued at the network time: a floodfill by its operator's choice, and a relay.");
        vectors.number("network time", Vectors.NOW);
        RouterInfo floodfill = routerInfo("floodfill", 4, FloodfillPolicy.ALWAYS, 100_000);
        RouterInfo relay = routerInfo("relay", 5, FloodfillPolicy.NEVER, 8_000);

        vectors.section(
                "The positions of 198.51.100.7 and 2001:db8:2a::1, and of the first on a testnet, with port 7000.");
        Endpoint ipv4 = Endpoint.ipv4(0xc633_6407, 7000);
        var ipv6 = new Endpoint(0x2001_0db8_002a_0000L, 1, 7000);
        vectors.hex("IPv4 position", new FloodfillTable(Internet.PUBLIC).position(ipv4));
        vectors.hex("IPv6 position", new FloodfillTable(Internet.PUBLIC).position(ipv6));
        vectors.hex("testnet position", new FloodfillTable(Internet.TESTNET).position(ipv4));
        table();

        vectors.section(
                "The relay asks about buckets 254, 255 and 0, with the digests 0x1234, 0 and 0xfedc. It wants relays\n"
                        + "but no probe. The answer is caught up, has the floodfill in bucket 254 and nothing in 0, and lists the relay.");
        var question = new MembershipSync.Question(254, new int[] {0x1234, 0, 0xfedc}, true, false, relay.toBytes());
        assertSameFields(
                MembershipSync.Question.read(new WireReader(vectors.hex("question", question.toBytes()))), question);
        var buckets = new LinkedHashMap<Integer, List<RouterInfo>>();
        buckets.put(254, List.of(floodfill));
        buckets.put(0, List.of());
        var answer = new MembershipSync.Answer(true, buckets, List.of(relay));
        var in = new WireReader(vectors.hex("answer", answer.toBytes()));
        assertThat(MembershipSync.Answer.read(in, bytes -> RouterInfo.read(bytes, crypto)))
                .isEqualTo(answer);

        shortIds(question, answer, floodfill);

        vectors.section("The floodfill answers the relay's PING. Its wall clock shows the network time.");
        byte[] pong = vectors.hex(
                "answer to PING", new Pong(Vectors.NOW, relay.contact().endpoint(), true).toBytes());
        frames(relay, question, pong);
        proxiedCall(floodfill, pong);
        vectors.assertPublished();
    }

    private void shortIds(MembershipSync.Question question, MembershipSync.Answer answer, RouterInfo floodfill)
            throws Malformed {
        vectors.section(
                "The same comparison by ids, and the same answer. Then a verifier's question, which expects that\n"
                        + "bucket 254, and one that wants the floodfill's router info.");
        byte[] salt = vectors.hex("salt", Bytes.ascii("sixteen bytes..."));
        var plain = new ShortIds(salt, List.of(), List.of());
        var forms = new LinkedHashMap<String, ShortIds>();
        forms.put("by ids", plain);
        forms.put("expecting", new ShortIds(salt, List.of(plain.of(List.of(floodfill), crypto)), List.of()));
        forms.put("wanting", new ShortIds(salt, List.of(), List.of(plain.of(floodfill, crypto))));
        for (var form : forms.entrySet()) {
            var asked = question.again(form.getValue());
            assertSameFields(
                    MembershipSync.Question.read(
                            new WireReader(vectors.hex("question " + form.getKey(), asked.toBytes()))),
                    asked);
            var sent = answer.shortened(form.getValue(), crypto);
            var in = new WireReader(vectors.hex("answer " + form.getKey(), sent.toBytes()));
            assertThat(MembershipSync.Answer.read(in, bytes -> RouterInfo.read(bytes, crypto)))
                    .isEqualTo(sent);
        }
    }

    private void frames(RouterInfo relay, MembershipSync.Question question, byte[] pong) {
        vectors.section("Whole frames. SYNC has the question, RETURN the answer to PING, REGISTER the relay's router\n"
                + "info, and PROBE its endpoint and the call id. A dial-back is a whole packet, and no frame.");
        long id = vectors.id("call id");
        vectors.hex("PING", PeerRpc.frame(NetDbFrame.PING, id, new byte[0]));
        vectors.hex("SYNC", PeerRpc.frame(NetDbFrame.SYNC, id, question.toBytes()));
        PeerRpc.answer(vectors.link("RETURN"), id, pong);
        vectors.hex("REGISTER", NetDbFrame.of(NetDbFrame.REGISTER, relay.toBytes()));
        vectors.hex("PROBE", DialBackServer.probe(relay.contact().endpoint(), id));
        vectors.hex("dial-back", DialBack.packet(id));
    }

    private void proxiedCall(RouterInfo floodfill, byte[] pong) {
        vectors.section(
                "A PING to the floodfill through a proxy, and the same answer as above, signed by another router.");
        var call = new SignedCall(vectors.id("proxied call id"), NetDbFrame.PING, new byte[0]);
        vectors.hex("FORWARD", PeerRpc.frame(NetDbFrame.FORWARD, call.id(), call.requestFor(floodfill.contact())));
        vectors.hex("SIGNED_CALL", call.frame());
        Crypto.Signer signer = crypto.signer(vectors.seed("signer").reveal());
        byte[] signed = vectors.hex("signed answer", call.sign(pong, signer, crypto));
        assertThat(call.verify(signed, new RouterId(signer.publicKey()), crypto))
                .isEqualTo(pong);
        assertThat(call.verify(signed, floodfill.id(), crypto)).isNull();
    }

    private RouterInfo routerInfo(String name, int host, FloodfillPolicy policy, int upKbit) throws Malformed {
        Seed seed = vectors.seed(name);
        Contact contact = vectors.contact(name, seed, host);
        vectors.number(name + " uplink", upKbit);
        RouterInfo info = RouterInfo.issue(crypto.signer(seed.reveal()), contact, policy, upKbit, Vectors.NOW, crypto);
        assertSameFields(RouterInfo.read(vectors.hex(name + " router info", info.toBytes()), crypto), info);
        assertSameFields(
                RouterInfo.parse(vectors.text(name + " router info as text", info.revealText()), crypto), info);
        return info;
    }

    private void table() {
        vectors.section(
                "A table of four members of one subnet. Member n is at 198.51.n.7, and was issued at the network time.");
        var table = new FloodfillTable(Internet.PUBLIC);
        var members = new ArrayList<RouterInfo>();
        for (int n = 0; n < 4; n++) {
            Crypto.Signer signer = crypto.signer(vectors.seed("member " + n).reveal());
            var contact =
                    new Contact(new RouterId(signer.publicKey()), Endpoint.ipv4(0xc633_0007 | n << 8, 7000), null);
            members.add(RouterInfo.issue(signer, contact, FloodfillPolicy.ALWAYS, 8_000, Vectors.NOW, crypto));
            table.put(members.getLast());
        }
        int bucket = vectors.number("bucket", FloodfillTable.bucket(table.position(members.getFirst())));
        vectors.hex("digest with the salt 254", out -> out.u16(table.digest(bucket, 254)));
        vectors.number(
                "nearest member",
                members.indexOf(table.closest(vectors.id("record position"), 1).getFirst()));
        List<RouterInfo> registrars = Registrars.of(table, table.subnet(Endpoint.ipv4(0xcb00_7101, 7000)));
        vectors.text(
                "registrars of 203.0.113.1",
                registrars.stream().map(members::indexOf).toList().toString());
    }
}
