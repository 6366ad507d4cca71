package org.hollowmere.core.netdb.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.core.Vectors.assertSameFields;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.hollowmere.core.Vectors;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.floodfill.RequestDecryptor;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;

/** Publishes one destination's lease record, and goes through each request and reply about it. */
class NetDbVectorsTest {
    private final Vectors vectors = new Vectors("netdb");
    private final Environment env = vectors.env();
    private final Crypto crypto = env.crypto();
    private final long now = vectors.number("network time", Vectors.NOW);
    private final long day = vectors.number("day", DailyKeys.day(now));
    private final Seed destination = vectors.seed("destination");
    private final Seed floodfill = vectors.seed("floodfill");
    private final Contact floodfillContact = vectors.contact("floodfill", floodfill, 4);
    private final long position = vectors.id("replica's position");
    private final Lease lease = vectors.lease();
    private final ReturnAddress replyTo =
            new ReturnAddress(new Lease(lease.gateway(), lease.id(), 0), vectors.input("reply key", Crypto.KEY));

    @Test
    void writesAndReadsThePublishedVectors() throws Exception {
        LeaseRecord record = leaseRecord();
        requests(record);
        replies(record);
        aliases();
        inTransit(record);
        shortRenewals(record.freshness());
        replicaFrames(record.freshness());
        slots(record);
        privateSite(record);
        vectors.assertPublished();
    }

    private LeaseRecord leaseRecord() throws Malformed {
        vectors.section("The daily keys, and a record with the one lease above, made at the network time.");
        Address address = destination.address(crypto);
        DailyKeys keys = DailyKeys.of(crypto, address, day);
        vectors.hex("blinding factor", keys.blindingFactor());
        vectors.hex("blinded key", crypto.blind(address.reveal(), keys.blindingFactor()));
        vectors.hex("record key", keys.recordKey());
        var preKey = new PreKey(
                crypto.agreementPublic(vectors.input("prekey X25519 secret", Crypto.KEY)),
                vectors.hex(
                        "prekey ML-KEM public key",
                        crypto.kemKey(vectors.input("prekey ML-KEM seed", Crypto.KEM_SEED))
                                .publicKey()),
                vectors.number("effort", 12),
                vectors.number("share", 200));
        long version = vectors.number("version", now - 5_000);
        var leaseSet = new LeaseSet(
                version,
                vectors.id("incarnation"),
                version - 1000L * vectors.number("age", 30),
                preKey,
                List.of(lease));
        vectors.willDraw("key part salt", DailyKeys.SALT);
        byte[] keyPart = keys.encryptKeyPart(env, preKey);
        vectors.willDraw("lease part salt", DailyKeys.SALT);
        byte[] ciphertext = keys.encrypt(env, keyPart, leaseSet);
        Crypto.Signer signer = crypto.blindedSigner(destination.reveal(), keys.blindingFactor());
        var record = new LeaseRecord(
                FreshnessSignature.make(signer, Slot.SOLE, version, now, ciphertext, crypto), ciphertext);
        vectors.hex("freshness signature", record.freshness()::write);
        LeaseRecord read = LeaseRecord.read(new WireReader(vectors.hex("record", record::write)));
        assertThat(read.isAuthentic(crypto)).isTrue();
        assertSameFields(keys.decrypt(crypto, read), leaseSet);
        return record;
    }

    private void requests(LeaseRecord record) throws Malformed {
        vectors.section("Requests, before they are sealed.");
        FreshnessSignature freshness = record.freshness();
        vectors.hex("return address", replyTo::write);
        request("store", new NetDbRequest.Store(record, replyTo));
        request("renewal", new NetDbRequest.Renew(freshness, replyTo));
        request("renewal without return address", new NetDbRequest.Renew(freshness, null));
        request("update", new NetDbRequest.Update(freshness, record.leasePart(), replyTo));
        request("lookup", new NetDbRequest.Lookup(freshness.key(), position, replyTo));
        request("request for relays", new NetDbRequest.FindRelays(replyTo));
    }

    private void replies(LeaseRecord record) throws Malformed {
        vectors.section("Bodies of replies. The list of relays names the gateway, with 8,000 kbit/s.");
        for (NetDbReply.Status status : NetDbReply.Status.values()) {
            reply("reply " + status.name().toLowerCase(Locale.ROOT).replace('_', ' '), status);
        }
        reply("reply with record", new NetDbReply.Found(record));
        var relays = List.of(new RelayList.Entry(lease.gateway().withoutZeroRttKey(), 8_000));
        reply("reply with relays", NetDbReply.Relays.of(relays));
        assertThat(NetDbReply.Relays.of(relays).entries()).isEqualTo(relays);
    }

    private void slots(LeaseRecord sole) throws Malformed {
        vectors.section(
                "The same ciphertext in slot 2, a lookup that wants only that, and a reply that knows of slot 5 too.");
        Crypto.Signer signer = crypto.blindedSigner(destination.reveal(), vectors.listed("blinding factor"));
        FreshnessSignature freshness =
                FreshnessSignature.make(signer, Slot.of(2), sole.freshness().version(), now, sole.ciphertext(), crypto);
        vectors.hex("freshness signature of slot", freshness::write);
        request("lookup of slot", new NetDbRequest.Lookup(freshness.key(), position, replyTo, SlotSet.of(2)));
        reply("reply with slots", new NetDbReply.Found(new LeaseRecord(freshness, sole.ciphertext()), SlotSet.of(5)));
    }

    private void privateSite(LeaseRecord open) throws Malformed {
        vectors.section("The same lease set, of a private site with one reader.");
        Address address = destination.address(crypto);
        LeaseSet leaseSet = DailyKeys.of(crypto, address, day).decrypt(crypto, open);
        var secret = new Seed(vectors.input("reader secret", Crypto.KEY));
        Readers readers = Readers.of(crypto, destination, List.of(new Readers.Invited("ada", secret)));
        vectors.hex("site secret", readers.siteSecret().reveal());
        vectors.text(
                "invitation",
                SiteInvitation.sign(crypto, destination, readers.siteSecret(), secret)
                        .revealText());
        DailyKeys keys = DailyKeys.ofPrivateSite(crypto, readers.siteSecret(), day);
        vectors.hex("private blinded key", crypto.blind(address.reveal(), keys.blindingFactor()));
        vectors.willDraw("private key part salt", DailyKeys.SALT);
        vectors.willDraw("cookie", ReaderTable.COOKIE);
        vectors.willDraw("table salt", DailyKeys.SALT);
        for (int entry = 1; entry < 16; entry++) vectors.willDraw("padding entry " + entry, ReaderTable.COOKIE);
        vectors.willDraw("private lease part salt", DailyKeys.SALT);
        byte[] ciphertext = keys.encrypt(env, keys.encryptKeyPart(env, leaseSet.preKey()), leaseSet, readers);
        var record = new LeaseRecord(open.freshness(), vectors.hex("private ciphertext", ciphertext));
        assertThat(keys.decrypt(crypto, record, secret).leases()).containsExactly(lease);
        assertThatThrownBy(() -> keys.decrypt(crypto, record, readers.siteSecret()))
                .isInstanceOf(Malformed.class);
    }

    private void aliases() throws Malformed {
        vectors.section(
                "An alias of the destination. The name is arbitrary here, and not the hash of a SAM destination.");
        var alias = new Alias(vectors.input("alias name", Id.SIZE));
        AliasSlot slot = AliasSlot.of(crypto, alias, day);
        AliasSlot.Entry entry = AliasSlot.Entry.of(crypto, alias, day, destination.address(crypto));
        vectors.hex("alias slot", slot.reveal());
        vectors.hex("alias entry", entry.reveal());
        assertThat(entry.claimedAddress(crypto, alias, day)).isEqualTo(destination.address(crypto));
        request("store alias", new NetDbRequest.StoreAlias(slot, entry, replyTo));
        request("find alias", new NetDbRequest.FindAlias(slot, replyTo));
        reply("reply with alias entry", new NetDbReply.AliasEntries(List.of(entry)));
    }

    private void inTransit(LeaseRecord record) throws Malformed {
        vectors.section("The lookup in its envelope, and the sealed reply with the record, as datagrams.");
        var lookup = new NetDbRequest.Lookup(record.freshness().key(), position, replyTo);
        vectors.willDraw("envelope e secret", Crypto.KEY);
        long name = Bytes.i64(vectors.willDraw("envelope name", Long.BYTES), 0) & Long.MAX_VALUE;
        byte[] envelope = join("lookup", name, new RequestEnvelope(env, floodfillContact.id()).seal(lookup.toBytes()));
        assertSameFields(new RequestDecryptor(env, floodfill, 1).open(name, envelope), lookup);

        var found = new NetDbReply.Found(record);
        vectors.willDraw("reply nonce", Long.BYTES);
        assertSameFields(replyTo.open(crypto, join("reply", replyTo.name(crypto), replyTo.seal(env, found))), found);
    }

    private void shortRenewals(FreshnessSignature freshness) throws Malformed {
        vectors.section("The renewal in its short form, after an envelope with this key.");
        var renewals = new ShortRenewals(crypto, vectors.input("envelope key", Crypto.KEY));
        vectors.hex("short renewal without lease", renewals.seal(crypto, freshness, null));
        var in = new WireReader(vectors.hex("short renewal", renewals.seal(crypto, freshness, lease)));
        ReturnAddress derived = renewals.returnAddress(crypto, new Lease(lease.gateway(), lease.id(), 0), now);
        vectors.hex("short renewal reply key", derived.key());
        var held = new FreshnessSignature(freshness.key(), Slot.SOLE, freshness.version(), now - 16_000, new byte[0]);
        assertSameFields(renewals.open(crypto, in.i64(), in.rest(), held), new NetDbRequest.Renew(freshness, derived));
    }

    private void replicaFrames(FreshnessSignature freshness) {
        vectors.section("Frames from a replica or a cache node. FETCH has the lookup, PUSH the renewal without return\n"
                + "address, and the others the blinded key.");
        BlindedKey key = freshness.key();
        vectors.hex(
                "FETCH", NetDbFrame.of(NetDbFrame.FETCH, new NetDbRequest.Lookup(key, position, replyTo).toBytes()));
        List<byte[]> parts = Parts.split(vectors.id("push name"), new NetDbRequest.Renew(freshness, null).toBytes());
        vectors.hex("PUSH", NetDbFrame.of(NetDbFrame.PUSH, parts.getFirst()));
        vectors.hex("QUIET", NetDbFrame.of(NetDbFrame.QUIET, key.reveal()));
        vectors.hex("WATCH", NetDbFrame.of(NetDbFrame.WATCH, key.reveal()));
    }

    private byte[] join(String message, long name, List<byte[]> datagrams) throws Malformed {
        var parts = new Parts(Parts.MAX_FOR_A_RECORD);
        byte[] whole = null;
        for (int index = 0; index < datagrams.size(); index++) {
            var in = new WireReader(vectors.hex(message + " part " + index, datagrams.get(index)));
            assertThat(in.i64()).isEqualTo(name);
            whole = parts.add(in);
        }
        return Objects.requireNonNull(whole);
    }

    private void request(String name, NetDbRequest request) throws Malformed {
        assertSameFields(NetDbRequest.read(new WireReader(vectors.hex(name, request.toBytes()))), request);
    }

    private void reply(String name, NetDbReply reply) throws Malformed {
        assertSameFields(NetDbReply.read(new WireReader(vectors.hex(name, reply::write))), reply);
    }
}
