package org.hollowmere.node.store;

import java.util.Arrays;
import java.util.zip.CRC32C;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** What a file holds: a line that names its kind and version, the content, and a CRC-32C of both. */
public enum FileFormat {
    ROUTER_KEY("hollowmere router key 1\n"),
    BRIDGE_KEY("hollowmere bridge key 1\n"),
    DESTINATION_KEY("hollowmere destination key 1\n"),
    /** A heading of its own, so that no release serves it to everyone. In an export, its readers follow the key. */
    PRIVATE_SITE_KEY("hollowmere private site key 1\n"),
    /** An export of either, under a passphrase. */
    SEALED_KEYS("hollowmere sealed keys 1\n"),
    READERS("hollowmere readers 1\n"),
    ROOT_KEY("hollowmere newsroom root key 1\n"),
    KEEPER_KEY("hollowmere keeper key 1\n"),
    MAIL_GROUP("hollowmere mail group 1\n"),
    TRAFFIC("hollowmere traffic 1\n"),
    PEERS("hollowmere peers 1\n");

    private final String heading;

    FileFormat(String heading) {
        this.heading = heading;
    }

    public byte[] wrap(byte[] content) {
        WireWriter out = new WireWriter().bytes(Bytes.ascii(heading)).bytes(content);
        var checksum = new CRC32C();
        checksum.update(out.toBytes());
        return out.u32(checksum.getValue()).toBytes();
    }

    public boolean isHeadingOf(byte[] file) {
        return Arrays.equals(Arrays.copyOf(file, heading.length()), Bytes.ascii(heading));
    }

    public byte[] unwrap(byte[] file) throws Malformed {
        var in = new WireReader(file);
        if (!Arrays.equals(in.bytes(heading.length()), Bytes.ascii(heading))) {
            throw new Malformed("it is not the right kind of file");
        }
        byte[] content = in.bytes(in.remaining() - Integer.BYTES);
        if (!Arrays.equals(wrap(content), file)) throw new Malformed("its checksum is wrong");
        return content;
    }
}
