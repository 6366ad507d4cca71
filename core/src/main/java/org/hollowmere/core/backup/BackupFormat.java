package org.hollowmere.core.backup;

import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;

/** The link frames that fetch and deposit a peer list, and the UDP packets that return one. */
public final class BackupFormat {
    // Link frames.
    static final int DEPOSIT = 64;
    static final int ASK_FOR_LIST = 65;
    static final int SIGNED_LIST = 66;

    // Packets. They belong to no link, since a wiped router has no key in common with whoever returns its list.
    static final int OFFER = 0x18;
    static final int REQUEST = 0x19;
    static final int BACKUP = 0x1a;

    /** The size of an offer and of a request. No link packet is smaller, so neither amplifies what it answers. */
    static final int SMALL_SIZE = 25;

    static final int MAX_SIGNER_TAGS = 20;

    private static final byte[] TAG_LABEL = Bytes.ascii("hollowmere 1 signer tag");

    private BackupFormat() {}

    /** An offer or a request. The token is where a link packet has its id, so a request can answer either. */
    static byte[] withToken(int type, long token) {
        var out = new WireWriter(SMALL_SIZE).u8(type).i64(token);
        return out.zeros(SMALL_SIZE - out.length()).toBytes();
    }

    public static boolean isRequest(byte[] packet, int length) {
        return length >= SMALL_SIZE && packet[0] == REQUEST;
    }

    /** Whether it is the request that takes up an offer with this token, and nothing more. */
    public static boolean answersOffer(byte[] packet, int length, long token) {
        return Arrays.equals(packet, 0, length, withToken(REQUEST, token), 0, SMALL_SIZE);
    }

    public static boolean isOffer(byte[] packet, int length) {
        return length == SMALL_SIZE
                && Arrays.equals(packet, 0, length, withToken(OFFER, Links.idIn(packet)), 0, SMALL_SIZE);
    }

    /** A request that shows whose lists the asker would accept, to someone who knows those signers too. */
    static byte[] requestNaming(List<RouterId> signers, long token, Crypto crypto) {
        assert signers.size() <= MAX_SIGNER_TAGS;
        var out = new WireWriter().bytes(withToken(REQUEST, token));
        for (RouterId signer : signers) out.u32(Integer.toUnsignedLong(tag(signer, token, crypto)));
        return out.toBytes();
    }

    static boolean names(byte[] request, int length, RouterId signer, Crypto crypto) {
        int end = Math.min(length, SMALL_SIZE + MAX_SIGNER_TAGS * Integer.BYTES);
        if (end == SMALL_SIZE) return false;
        int tag = tag(signer, Links.idIn(request), crypto);
        for (int at = SMALL_SIZE; at + Integer.BYTES <= end; at += Integer.BYTES) {
            if (Bytes.i32(request, at) == tag) return true;
        }
        return false;
    }

    static byte[] withList(int type, PeerList list) {
        return new WireWriter().u8(type).bytes(list.toBytes()).toBytes();
    }

    private static int tag(RouterId signer, long token, Crypto crypto) {
        return Bytes.i32(crypto.hash(TAG_LABEL, signer.reveal(), Bytes.of(token)), 0);
    }
}
