package org.hollowmere.mail.drop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;
import org.junit.jupiter.api.Test;

class DropFormatTest {
    private static final Optional<Series> SERIES = Optional.of(new Series(-1, 7, 2));
    private static final Seed SENDER = seed(1);
    private static final GroupId GROUP = GroupId.of(seed(2));
    private static final List<Address> HOSTS = List.of(address(3), address(4), address(5));
    private static final long TIME = Envelope.timeAfter(0, 1_800_000_000_000L);

    private final DropSecrets owner = new DropSecrets(seed(6), GROUP);
    private final DropSecrets senders = new DropSecrets(SENDER, GROUP);

    @Test
    void anAddressSurvivesBeingMailedAndAnyMistakeIsCaught() throws Malformed {
        String text = owner.address(HOSTS).revealText();
        assertThat(text).hasSize(309);
        String mailed = "\ufeff<" + text.toUpperCase(Locale.ROOT).replaceAll(".{60}", "$0\r\n\u00a0 ") + ">.";
        assertThat(DropAddress.parse(mailed).key()).isEqualTo(owner.key());
        assertThat(DropAddress.parse(text).owner()).isEqualTo(address(6));

        for (int at = 0; at < text.length(); at++) {
            String mistyped = text.substring(0, at) + (text.charAt(at) == 'a' ? 'q' : 'a') + text.substring(at + 1);
            String cut = text.substring(0, at);
            assertThat(DropAddress.resembles(mistyped)).isTrue();
            assertThatThrownBy(() -> DropAddress.parse(mistyped)).isInstanceOf(Malformed.class);
            assertThatThrownBy(() -> DropAddress.parse(cut)).isInstanceOf(Malformed.class);
        }
        assertThat(DropAddress.resembles(address(6).revealText())).isFalse();
    }

    @Test
    void aChangedRecordIsRefusedOrIsAnotherThatDoesNotOpen() throws Malformed {
        Envelope sealed = seal(letter(Optional.empty()), owner);
        for (Entry record :
                List.of(sealed.paidWith(7), sealed.freeWith(owner.pass(0)), owner.erasure(sealed.position(), true))) {
            assertThat(DropFormat.verify(record.bytes()))
                    .usingRecursiveComparison()
                    .isEqualTo(record);
            for (int at = 0; at < record.bytes().length; at += at < 250 ? 1 : 37) {
                byte[] changed = record.bytes().clone();
                changed[at] ^= 1;
                assertThatThrownBy(() -> {
                            Entry other = DropFormat.verify(changed);
                            assertThat(other.id()).isNotEqualTo(record.id());
                            owner.open(Envelope.of(other));
                        })
                        .isInstanceOf(Malformed.class);
            }
        }
    }

    @Test
    void aRecipientCannotPassALetterOnAsItsSenders() throws Malformed {
        var key = new DecryptionKey(seed(7));
        Envelope got = letter(Optional.empty()).seal(SENDER, senders.key(), key.publicKey(), TIME);
        assertThat(Letter.open(got, key).from()).isEqualTo(address(1));
        var in = new WireReader(got.sealed());
        byte[] slot = card(owner).wrap(key.unwrap(List.of(in.bytes(EncryptionKey.SLOT))), new SplittableRandom(1));

        Envelope passedOn = Envelope.of(
                owner.key(), TIME, new WireWriter().bytes(slot).bytes(in.rest()).toBytes());

        assertThatThrownBy(() -> owner.open(passedOn)).hasMessage("a signature is wrong");
    }

    @Test
    void answersCanBeAskedForOnlyAtTheSendersOwnDropAndTheLengthDoesNotShowIt() throws Malformed {
        Envelope own = seal(letter(Optional.of(senders)), owner);

        assertThat(owner.open(own).letter().replyTo().orElseThrow().drop().key())
                .isEqualTo(senders.key());
        assertThat(own.sealed())
                .hasSameSizeAs(seal(letter(Optional.empty()), owner).sealed());
        assertThatThrownBy(() -> owner.open(seal(letter(Optional.of(owner)), owner)))
                .hasMessageContaining("somebody else's");
    }

    @Test
    void aTicketGivesItsLabelOnlyToItsSenderAndOnlyFromItsPeer() {
        for (Object label : List.of("", "7", 7L, Long.MIN_VALUE, "\u20ac".repeat(256))) {
            byte[] ticket = Heading.ticket(SENDER, address(6), label);
            byte[] header = new Heading(Optional.of(owner.address(HOSTS)), ticket, ticket, SERIES).toBytes();
            Heading answer = Heading.of(header, address(6));

            assertThat(header).hasSizeLessThanOrEqualTo(Message.MAX_HEADER);
            assertThat(answer.series()).isEqualTo(SERIES);
            assertThat(answer.answeredLabel(SENDER, address(6))).contains(label);
            assertThat(answer.answeredLabel(SENDER, address(7))).isEmpty();
            assertThat(answer.answeredLabel(seed(6), address(6))).isEmpty();
            assertThat(Heading.of(header, address(7)))
                    .as("it names another's drop")
                    .isSameAs(Heading.NONE);
        }
    }

    @Test
    void aLettersLengthDoesNotShowThatItIsAnAnswer() throws Malformed {
        byte[] ticket = Heading.ticket(SENDER, address(6), UUID.randomUUID().toString());
        for (int length = 0; length < 256; length += 16) {
            var plain = new Message(new byte[length]);
            Envelope answer =
                    seal(of(plain.withHeader(new Heading(Optional.empty(), ticket, ticket, SERIES).toBytes())), owner);

            assertThat(answer.sealed()).hasSameSizeAs(seal(of(plain), owner).sealed());
            assertThat(owner.open(answer).heading().answers()).isEqualTo(ticket);
        }
    }

    @Test
    void aLetterFromBeforeHeadersIsReadWhateverItsPadding() throws Malformed {
        for (int padding = 0; padding < 4; padding++) {
            var old = new WireWriter()
                    .i64(1)
                    .i64(0)
                    .zeros(3)
                    .u16(1)
                    .blob(new byte[0])
                    .u32(1)
                    .u8(42);

            Message read = Letter.read(new WireReader(old.zeros(padding).toBytes()))
                    .messages()
                    .getFirst();

            assertThat(read.data()).containsExactly(42);
            assertThat(read.header()).isEmpty();
        }
    }

    private static Letter of(Message message) {
        return new Letter(1, 0, Optional.empty(), false, Optional.empty(), List.of(message));
    }

    private static Letter letter(Optional<DropSecrets> replyTo) {
        return new Letter(
                1,
                0,
                Optional.empty(),
                false,
                replyTo.map(it -> new Letter.ReplyTo(it.address(HOSTS), it.pass(0))),
                List.of(new Message(Bytes.ascii("hello"))));
    }

    private static Envelope seal(Letter letter, DropSecrets to) throws Malformed {
        return letter.seal(SENDER, to.key(), card(to), TIME);
    }

    private static EncryptionKey card(DropSecrets of) throws Malformed {
        return EncryptionKey.read(DropFormat.fields(of.card().bytes()));
    }

    private static Address address(int number) {
        return seed(number).address(Suite.crypto());
    }

    private static Seed seed(int number) {
        return new Seed(Arrays.copyOf(Bytes.of(number), Seed.SIZE));
    }
}
