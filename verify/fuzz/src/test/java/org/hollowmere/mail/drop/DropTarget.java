package org.hollowmere.mail.drop;

import java.nio.charset.StandardCharsets;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;

/** A drop's address and records. It adds the checksum or the owner's signature, so that the fuzzer gets past them. */
public final class DropTarget implements Target {
    private static final Seed KEYS = new Seed(new byte[Seed.SIZE]);

    private final MailFormat format = new MailFormat(GroupId.of(KEYS));
    private final DropSecrets owner = new DropSecrets(KEYS, GroupId.of(KEYS));

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(7)) {
            case 0 -> DropAddress.parse(new String(in.rest(), StandardCharsets.UTF_8));
            case 1 -> {
                String text = Encoding.armour(DropAddress.PREFIX, in.rest());
                if (!DropAddress.parse(text).revealText().equals(text))
                    throw new AssertionError("it reads back otherwise");
            }
            case 2 -> use(format.verify(in.rest()));
            case 3 -> {
                byte[] signed = DropFormat.begin(new byte[0], in.u8(), new DropKey(Suite.publicKey(KEYS)), 0)
                        .bytes(in.rest())
                        .toBytes();
                use(format.verify(new WireWriter()
                        .bytes(Suite.sign(KEYS, "drop record", signed))
                        .bytes(signed)
                        .toBytes()));
            }
            case 4 -> Letter.read(new WireReader(in.rest()));
            case 6 -> {
                Heading heading = Heading.of(in.rest(), KEYS.address(Suite.crypto()));
                var _ = heading.answeredLabel(KEYS, KEYS.address(Suite.crypto()));
                if (heading.toBytes().length > Message.MAX_HEADER) throw new AssertionError("it could not be sent");
            }
            default -> DropSecrets.shownBy(in.rest(), null);
        }
    }

    private void use(Entry entry) throws Malformed {
        if (DropFormat.isLetter(entry)) owner.open(Envelope.of(entry));
        if (entry.kind() == DropFormat.CARD) EncryptionKey.read(DropFormat.fields(entry.bytes()));
        if (entry.kind() == DropFormat.KEPT_PASS) owner.openPass(entry);
    }
}
