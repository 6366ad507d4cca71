package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two sites have their visitors upload at the same time, as a page can, and see whether one slows the other. */
@Tag("slow")
class SharedLineTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 24);
    private final App site = network.relays.get(0).host();
    private final App accomplice = network.relays.get(1).host();

    @Test
    @ExpectedToFail("journal/bugs/visitors-share-memory.md")
    void anUploadIsNoSlowerBesideAnotherFromItsOwnRouter() throws Refused {
        long apart = uploadMillis(laptop(), laptop());
        Machine shared = laptop();

        assertThat(uploadMillis(shared, shared)).isLessThan(apart * 5 / 4);
    }

    private long uploadMillis(Machine one, Machine other) throws Refused {
        App visitor = one.hostUnpublished();
        App second = other.hostUnpublished();
        second.connect(accomplice).send(new Message(new byte[1_000_000]));
        long millis = visitor.tell(site, new byte[1_000_000]);
        network.run(20_000);
        return millis;
    }

    private Machine laptop() {
        Machine laptop = network.join(network.bootstrap(), 1_000);
        laptop.becomeClient();
        return laptop;
    }
}
