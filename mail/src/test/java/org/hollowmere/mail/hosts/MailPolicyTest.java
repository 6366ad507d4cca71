package org.hollowmere.mail.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.junit.jupiter.api.Test;

class MailPolicyTest {
    @Test
    void mailAndPinsLeaveRoomThatKeysAndTombstonesMayUse() {
        var root = new Seed(new byte[Seed.SIZE]);
        View hosts = SeatKey.found(MailPolicy.PURPOSE, root, 3).getFirst().view();
        var sealer = new MailFormat.Sealer(root, Token.issue(root, hosts, "tenant", 1 << 20));
        var policy = new MailPolicy(hosts.group(), 1 << 30);
        var parcel = new Name(Section.PARCELS, new Position(1, 1, 1));
        var keys = new Name(Section.KEYS, parcel.position());

        assertThat(policy.leavesFree(sealer.seal(new Item(parcel, 0, new byte[100]))))
                .isPositive();
        assertThat(policy.leavesFree(sealer.seal(new Item(keys, 1, new byte[100]))))
                .isPositive();
        assertThat(policy.leavesFree(sealer.seal(new Item(keys, 0, new byte[100]))))
                .isZero();
        assertThat(policy.leavesFree(sealer.sign(MailFormat.RecordType.TOMBSTONE, parcel, 0, new byte[0])))
                .isZero();
    }
}
