package org.hollowmere.mail.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Function;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.record.Entry;
import org.junit.jupiter.api.Test;

class MailPolicyTest {
    @Test
    void mailAndPicksLeaveRoomThatAcksAndTombstonesMayUse() {
        var root = new Seed(new byte[Seed.SIZE]);
        View hosts = SeatKey.found(MailPolicy.PURPOSE, root, 3).getFirst().view();
        var sealer = new MailFormat.Sealer(root, Token.issue(root, hosts, "tenant", 1 << 20));
        var policy = new MailPolicy(hosts.group(), 1 << 30);
        var parcel = new Name(Section.PARCELS, new Position(1, 1, 1));
        Function<Section, Entry> in = it -> sealer.seal(new Item(new Name(it, parcel.position()), 0, new byte[100]));

        assertThat(policy.mayUseReserve(in.apply(Section.PARCELS))).isFalse();
        assertThat(FactFormat.SECTIONS).map(in).allMatch(policy::mayUseReserve);
        assertThat(FactFormat.SECTIONS)
                .filteredOn(it -> policy.leavesFree(in.apply(it)) == 0)
                .containsExactly(Section.ACKS, Section.DONE);
        assertThat(policy.leavesFree(in.apply(Section.PARCELS)))
                .isGreaterThan(policy.leavesFree(in.apply(Section.PICKS)));
        assertThat(policy.leavesFree(sealer.sign(MailFormat.RecordType.TOMBSTONE, parcel, 0, new byte[0])))
                .isZero();
    }
}
