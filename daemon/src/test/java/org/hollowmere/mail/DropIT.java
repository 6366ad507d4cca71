package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Refusal;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Drops on real processes. The hosts are the last three routers. */
@Timeout(600)
class DropIT {
    private static final int ADA = 5;
    private static final int BOB = 6;
    private static final int BOBS_NEXT = 7;

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(14).withMailHosts();

    @Test
    void twoWhoAreNeverOnlineTogetherConverseAndThenAreBothOnline(@TempDir Path folder) throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token());
        String bob;
        String bobsDrop;
        try (Client owner = NETWORK.connect(BOB)) {
            Fields opened = Client.await(
                    owner.request("open", "name", "bob", "mailbox", true, "hosts", token, "publish", false));
            bob = opened.text("address");
            bobsDrop = opened.text("drop");
        }
        NETWORK.restart(BOB);
        try (Client owner = NETWORK.connect(BOB)) {
            owner.openMailbox("bob");
            assertThat(refusalOf(owner, "lookup", "address", bob))
                    .as("its address is still unpublished")
                    .isNotNull();
        }
        Path keys = folder.resolve("bob.key");
        Run.hollowmere("keys", "export", "--plain", "bob", keys, "--data", NETWORK.data(BOB));
        NETWORK.kill(BOB);

        String adasDrop;
        String ada;
        try (Client sender = NETWORK.connect(ADA)) {
            ada = sender.openMailbox("ada", token);
            adasDrop = sender.drop();
            for (int i = 0; i < 20; i++) {
                var _ = sender.send("s", bobsDrop, Probe.make(i, i == 3 ? 1 << 20 : 50), "key " + i);
            }
            for (int i = 0; i < 20; i++)
                assertThat(Events.next(sender, Event.Delivered.class).seq()).isEqualTo(i);
            assertThat(sender.deliveredAs("s")).isEqualTo("stored");
            assertThat(sender.storedUntil("s")).isAfter(Instant.now().plus(Duration.ofDays(29)));
            Client.await(sender.send("again", bobsDrop, Probe.make(7, 50), "key 7"));
            Events.next(sender, Event.Delivered.class);
            assertThat(refusalOf(sender, "ping", "address", bobsDrop).hint()).contains("only takes mail");
            assertThat(refusalOf(sender, "send", "stream", "cut", "data", "", "to", bobsDrop.substring(0, 80))
                            .code())
                    .isEqualTo("bad_address");
        }
        NETWORK.kill(ADA);

        Run.hollowmere("keys", "import", "bob", keys, "--data", NETWORK.data(BOBS_NEXT));
        try (Client owner = NETWORK.connect(BOBS_NEXT)) {
            owner.openMailbox("bob", token);
            assertThat(owner.drop()).isEqualTo(bobsDrop);
            String stream = "";
            for (int i = 0; i < 20; i++) {
                Event.Message message = Events.next(owner, Event.Message.class);
                assertThat(List.of(Probe.verify(message.data()), message.seq())).containsOnly((long) i);
                assertThat(message.from()).isEqualTo(ada);
                assertThat(owner.replyTo(message)).isEqualTo(adasDrop);
                assertThat(owner.answers(message)).isNull();
                stream = message.stream();
            }
            Client.await(owner.ack(stream, 19));
            Client.await(owner.answer(stream, Probe.make(100, 50)));
            Events.next(owner, Event.Delivered.class);

            NETWORK.kill(13);
            String wrapped = bobsDrop.replaceAll(".{72}", "$0\n  ");
            assertThat(Run.hollowmere("send", wrapped, "Hello", "--data", NETWORK.data(8))
                            .out())
                    .contains("on two hosts, until");
            Event.Message pushed = Events.next(owner, Event.Message.class);
            assertThat(pushed.data()).asString(StandardCharsets.UTF_8).isEqualTo("Hello");
            assertThat(owner.replyTo(pushed)).isNull();
            Client.await(owner.ack(pushed.stream(), 0));
        }

        NETWORK.restart(ADA);
        try (Client sender = NETWORK.connect(ADA);
                Client owner = NETWORK.connect(BOBS_NEXT)) {
            sender.openMailbox("ada");
            Event.Message answer = Events.next(sender, Event.Message.class);
            assertThat(answer.from()).isEqualTo(bob);
            assertThat(sender.answers(answer)).isEqualTo("s");
            assertThat(Probe.verify(answer.data())).isEqualTo(100);

            Run.await("the reader to have gone", () -> refusalOf(owner, "delete_mailbox", "name", "bob") == null);
            Client.await(sender.answer(answer.stream(), new byte[1]));
            assertThat(Events.next(sender, Event.Failed.class))
                    .isEqualTo(new Event.Failed(answer.stream(), 0, "not_delivered", "not_found"));
        }
    }

    @Test
    void aQuestionToAMailboxsAddressIsAnsweredAtItsSendersDropAndOneToItsDropAtAnAddress() throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token());
        String desk;
        String desksDrop;
        try (Client owner = NETWORK.connect(3)) {
            desk = owner.openMailbox("desk", token);
            desksDrop = Objects.requireNonNull(owner.drop());
        }
        String askersDrop;
        try (Client asker = NETWORK.connect(4)) {
            asker.openMailbox("asker", token);
            askersDrop = asker.drop();
            for (int i = 0; i < 2; i++) {
                var _ = asker.send("frage \u00fc", desk, Probe.make(i, i == 0 ? 1 << 20 : 50));
                Events.next(asker, Event.Delivered.class);
            }
        }
        NETWORK.restart(3);

        try (Client owner = NETWORK.connect(3);
                Client asker = NETWORK.connect(4);
                Client passerBy = NETWORK.connect(9)) {
            owner.openMailbox("desk");
            Events.next(owner, Event.Message.class);
            Event.Message question = Events.next(owner, Event.Message.class);
            assertThat(owner.replyTo(question)).isEqualTo(askersDrop);
            Client.await(owner.answer(question.stream(), new byte[1]));
            Events.next(owner, Event.Delivered.class);
            asker.openMailbox("asker");
            assertThat(asker.answers(Events.next(asker, Event.Message.class))).isEqualTo("frage \u00fc");

            Client.await(passerBy.request("open", "publish", true));
            Client.await(passerBy.request("send", "stream", 7, "to", desksDrop, "data", ""));
            Events.next(passerBy, Event.Delivered.class);
            Client.await(owner.answer(Events.next(owner, Event.Message.class).stream(), new byte[1]));
            Event.Message answer = Events.next(passerBy, Event.Message.class);
            assertThat(passerBy.answers(answer)).isEqualTo("7");

            Client.await(passerBy.answer(answer.stream(), new byte[1]));
            assertThat(owner.answers(Events.next(owner, Event.Message.class))).startsWith("in-");
        }
    }

    private static Refusal refusalOf(Client client, String op, Object... fields) {
        return catchThrowableOfType(Refusal.class, () -> Client.await(client.request(op, fields)));
    }
}
