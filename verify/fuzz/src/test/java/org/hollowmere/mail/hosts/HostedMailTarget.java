package org.hollowmere.mail.hosts;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.Encoding;

/** A tenant's token, and the records of mailboxes and drops as their hosts see them, behind their signatures. */
public final class HostedMailTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        if (in.flag()) {
            Token.parse(Encoding.armour("hollowmere:mail-token:", in.rest())).revealText();
            return;
        }
        Entry entry = new MailFormat(GroupId.of(new Seed(new byte[Seed.SIZE]))).verify(in.rest());
        if (entry.kind() == DropFormat.REGISTRATION) Registration.of(entry.bytes());
        if (entry.kind() < MailFormat.RecordType.values().length) {
            MailFormat.grantOf(entry);
            MailFormat.idBeside(entry, Marks.UPGRADED);
            MailFormat.isMail(entry);
        }
    }
}
