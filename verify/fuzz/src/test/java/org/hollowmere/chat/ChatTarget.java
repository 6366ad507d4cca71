package org.hollowmere.chat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.client.Event;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** Messages from a contact and two strangers. None may stop the chat, or put a control character on its screen. */
public final class ChatTarget implements Target {
    private static final int SENDERS = 3;

    private final Path folder = Files.createTempDirectory("chat-target");
    private final ChatFile file = ChatFile.open(folder.resolve("chat.db"), InstantSource.system(), ChatLock.PLAIN);
    /** The last is our own. */
    private final List<Card> cards = new ArrayList<>();

    private final List<String> groups = new ArrayList<>(List.of(""));
    private final Inbox inbox = new Inbox(file, Long.MAX_VALUE);
    private long seq;

    public ChatTarget() throws Exception {
        for (byte i = 0; i <= SENDERS; i++) cards.add(cardOf(i));
        file.book.setOwnCard(cards.getLast());
        file.book.add("ada", cards.getFirst());
        new Composer(file).setMembers("#ours", Set.copyOf(file.book.all()));
        groups.add(file.book.named("#ours").orElseThrow().key());
        for (Card card : cards) groups.add(card.address() + "/g");
    }

    /** Bytes alone seldom make a card, or a text that is long enough to be slow, so half the inputs are choices. */
    @Override
    public void run(Input in) throws IOException {
        int choice = in.below(2 * SENDERS);
        Card sender = cards.get(choice % SENDERS);
        byte[] data = choice < SENDERS ? in.rest() : post(in).toBytes();
        var message = new Event.Message("in", sender.address(), seq++, data, false);
        file.database.transaction(() -> {
            inbox.receive(message, sender.drop(), false);
            for (History.Message unread : file.history.unread(1)) {
                if (new Transcript(file)
                        .describeNew(unread)
                        .chars()
                        .anyMatch(c -> Character.isISOControl(c) && c != '\n' && c != '\t'))
                    throw new AssertionError("a control character is shown");
                file.history.markRead(unread);
            }
        });
    }

    private Post post(Input in) {
        Post.Kind kind = in.oneOf(Post.Kind.values());
        byte[] data = switch (kind) {
            case TEXT, FILE -> in.chunk(8);
            case MEMBERS -> list(in).toBytes();
            case LEAVE -> new Leave(in.below(4), in.below(4)).toBytes();
        };
        List<Post.Seen> seen = List.of(new Post.Seen(text(in), in.u16()));
        String words = text(in) + text(in).repeat(in.flag() ? in.u16() : 1) + text(in);
        return new Post(
                "p" + in.u16(),
                kind,
                groups.get(in.below(groups.size())),
                in.u8(),
                seen,
                words.substring(0, Math.min(words.length(), Post.MAX_TEXT_BYTES / 3)),
                in.below(3),
                1 + in.below(3),
                data);
    }

    private MemberList list(Input in) {
        var members = new ArrayList<MemberList.Member>();
        for (int i = in.below(6); i > 0; i--)
            members.add(new MemberList.Member(cards.get(in.below(cards.size())), in.below(4)));
        return new MemberList(List.of((long) in.below(4), (long) in.below(4)), members);
    }

    private static String text(Input in) {
        return new String(in.chunk(8), StandardCharsets.UTF_8);
    }

    private static Card cardOf(byte seed) throws Malformed {
        Address owner = new Seed(Suite.hash("fuzz", new byte[] {seed})).address(Suite.crypto());
        var out = new WireWriter().u8(1).bytes(owner.reveal()).zeros(16 + GroupId.SIZE);
        Encoding.writeIds(out, List.of(owner));
        return Card.parse(Encoding.armour(DropAddress.PREFIX, out.toBytes()));
    }

    @Override
    public int inputsPerInstance() {
        return 500;
    }

    @Override
    public void close() throws IOException {
        file.close();
        PrivateFiles.deleteTree(folder);
    }
}
