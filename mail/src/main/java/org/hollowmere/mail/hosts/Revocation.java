package org.hollowmere.mail.hosts;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** The root key's word that hosts are to take no more mail for a tenant. It is a record, so every host comes to have it. */
public final class Revocation {
    /** Any other record is longer. */
    public static final int SIZE = Crypto.SIGNATURE + 1 + Crypto.KEY;

    private static final int VERSION = 1;
    private static final int KIND = 0xff;
    private static final String LABEL = "mail revocation";

    private Revocation() {}

    /** Says whether two hosts have confirmed it. It can be repeated. */
    public static boolean publish(Seed root, String name, GroupClient hosts, Duration limit)
            throws InterruptedIOException {
        byte[] tenant = tenant(root, name, hosts);
        byte[] bytes = new WireWriter()
                .bytes(Suite.sign(root, LABEL, tenant))
                .u8(VERSION)
                .bytes(tenant)
                .toBytes();
        List<Entry> record = List.of(entry(tenant, bytes));
        return hosts.write(record, HostCalls.NO_CREDENTIAL, Patience.all(limit))
                .took(record)
                .assurance()
                .isAtLeast(Assurance.CONFIRMED);
    }

    /** Those of the names whose revocation some host shows. */
    public static List<String> findAmong(List<String> names, Seed root, GroupClient hosts, Duration limit)
            throws InterruptedIOException {
        var revoked = new ArrayList<String>();
        for (int from = 0; from < names.size(); from += Entry.MAX_BATCH) {
            List<RecordId> ids = names.stream()
                    .skip(from)
                    .limit(Entry.MAX_BATCH)
                    .map(name -> idFor(tenant(root, name, hosts)))
                    .toList();
            Receipts receipts = hosts.check(ids, Patience.confirmed(limit));
            for (int i = 0; i < ids.size(); i++) {
                boolean isClaimed = !receipts.whole(i).standings().isEmpty();
                if (isClaimed
                        && hosts.get(ids.get(i), Patience.confirmed(limit)).isPresent())
                    revoked.add(names.get(from + i));
            }
        }
        return revoked;
    }

    static Entry verify(byte[] bytes, GroupId group) throws Malformed {
        var in = new WireReader(bytes);
        byte[] signature = in.bytes(Crypto.SIGNATURE);
        Encoding.version(in, VERSION, VERSION);
        byte[] tenant = in.end(in.bytes(Crypto.KEY));
        Suite.verify(group.reveal(), signature, LABEL, tenant);
        return entry(tenant, bytes);
    }

    public static RecordId idFor(byte[] tenant) {
        return new RecordId(Suite.hash(LABEL, tenant));
    }

    private static byte[] tenant(Seed root, String name, GroupClient hosts) {
        return Token.issue(root, hosts.view(), name, 0).grant().tenant();
    }

    private static Entry entry(byte[] tenant, byte[] bytes) {
        return Entry.of(idFor(tenant), 0, KIND, Tag.numbered(KIND), Entry.NEVER, Tag.numbered(KIND), bytes);
    }
}
