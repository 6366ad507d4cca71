package org.hollowmere.daemon.chat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.client.Event;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** Files what has arrived, each message once however often it comes, and keeps groups' members up to date. */
record Receiver(ChatFile file) {
    /** Within a transaction, which is committed before the message is acknowledged. Empty if it is discarded. */
    Optional<History.Message> receive(Event.Message message, @Nullable String replyTo, boolean followsGap)
            throws IOException {
        Contact sender = file.book.meet(message.from());
        Post post = Post.of(message);
        Optional<Contact> group = file.book.withKey(post.group()).filter(Contact::isGroup);
        // If a block hid who has left a group, we would go on writing to them.
        boolean changesOurGroup = (post.kind() == Post.Kind.MEMBERS || post.kind() == Post.Kind.LEAVE)
                && group.isPresent()
                && !file.book.members(group.get()).isEmpty();
        if ((sender.blocked() || group.filter(Contact::blocked).isPresent()) && !changesOurGroup)
            return Optional.empty();
        if (isFiled(sender, post)) return Optional.empty();

        if (replyTo != null) file.book.setCard(sender, new Card(replyTo, sender.key()));
        Optional<History.Message> seen = file.history.find(History.SELF, post.seen());
        if (seen.isPresent()) file.outbox.markReceived(seen.get(), sender);

        boolean isMember = group.isPresent() && file.book.isMember(group.get(), sender);
        switch (post.kind()) {
            case TEXT, FILE -> file.history.add(isMember ? group.get() : sender, sender.id(), post);
            case MEMBERS -> setMembers(sender, post, group);
            case LEAVE -> {
                if (!isMember) return Optional.empty();
                file.book.removeMember(group.get(), sender);
                file.history.add(group.get(), sender.id(), post);
            }
        }
        if (followsGap) file.history.markGapBefore(sender, post);
        return file.history.find(sender.id(), post.id());
    }

    /** For a message that there is no room to file. Whoever it removes from a group must get no more of our words. */
    void heedRemovals(Event.Message message) throws IOException {
        Post post = Post.of(message);
        Optional<Contact> group = file.book.withKey(post.group());
        Optional<Contact> sender = file.book.withKey(message.from());
        if (group.isEmpty() || (sender.isPresent() && isFiled(sender.get(), post))) return;
        Optional<List<String>> staying = membersIn(post, message.from())
                .map(cards -> cards.stream().map(Card::address).toList());
        for (Contact member : file.book.members(group.get())) {
            boolean leaves = post.kind() == Post.Kind.LEAVE && member.key().equals(message.from());
            if (leaves || (staying.isPresent() && !staying.get().contains(member.key())))
                file.book.removeMember(group.get(), member);
        }
    }

    private boolean isFiled(Contact sender, Post post) throws IOException {
        return file.history
                .find(sender.id(), post.id())
                .filter(History.Message::whole)
                .isPresent();
    }

    /** Only a group's founder may say who is in it. */
    private static Optional<List<Card>> membersIn(Post post, String sender) {
        if (post.kind() != Post.Kind.MEMBERS || !Contact.isFounder(sender, post.group())) return Optional.empty();
        try {
            return Optional.of(Post.readCards(post.data()));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    /** A stranger who guessed a group's name would get what is meant for that group. */
    private static String localName(String wanted, Contact founder) {
        return AddressBook.isUnnamed(founder) ? "#" + founder.name() + "." + wanted.substring(1) : wanted;
    }

    private void setMembers(Contact founder, Post post, Optional<Contact> known) throws IOException {
        String name = AddressBook.normalise(post.text());
        Optional<List<Card>> listed = membersIn(post, founder.key());
        if (listed.isEmpty() || !AddressBook.isValid(name, true)) return;
        var cards = new ArrayList<>(listed.get());
        String self = file.book.ownCard().orElseThrow().address();
        boolean listsUs = cards.removeIf(card -> card.address().equals(self));
        if (!listsUs && known.isEmpty()) return;

        Contact group = known.isPresent() ? known.get() : file.book.addGroup(post.group(), localName(name, founder));
        var members = new ArrayList<Contact>();
        for (Card card : listsUs ? cards : List.<Card>of()) {
            Contact member = file.book.meet(card.address());
            // A card that names other hosts would divert that person's mail, so a third party replaces none.
            if (member.card() == null) file.book.setCard(member, card);
            file.history.moveTo(group, member);
            members.add(member);
        }
        file.book.setMembers(group, members);
        file.history.add(group, founder.id(), post);
    }
}
