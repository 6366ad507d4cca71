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
    /** Within a transaction, which is committed before the message is acknowledged. */
    void receive(Event.Message message, @Nullable String replyTo, boolean followsGap) throws IOException {
        Contact sender = file.book.meet(message.from());
        Post post = Post.of(message);
        Optional<Contact> group = file.book.withKey(post.group()).filter(Contact::isGroup);
        // If a block hid who has left a group, we would go on writing to them.
        boolean changesOurGroup = (post.kind() == Post.Kind.MEMBERS || post.kind() == Post.Kind.LEAVE)
                && group.isPresent()
                && !file.book.members(group.get()).isEmpty();
        if ((sender.blocked() || group.filter(Contact::blocked).isPresent()) && !changesOurGroup) return;
        if (file.history
                .find(sender.id(), post.id())
                .filter(History.Message::whole)
                .isPresent()) return;

        if (replyTo != null) file.book.setCard(sender, new Card(replyTo, sender.key()));
        Optional<History.Message> seen = file.history.find(History.SELF, post.seen());
        if (seen.isPresent()) file.outbox.markReceived(seen.get(), sender);

        boolean isMember = group.isPresent() && file.book.isMember(group.get(), sender);
        switch (post.kind()) {
            case TEXT, FILE -> file.history.add(isMember ? group.get() : sender, sender.id(), post);
            case MEMBERS -> setMembers(sender, post, group);
            case LEAVE -> {
                if (!isMember) return;
                file.book.removeMember(group.get(), sender);
                file.history.add(group.get(), sender.id(), post);
            }
        }
        if (followsGap) file.history.markGapBefore(sender, post);
    }

    /** Only a group's founder may say who is in it. */
    private void setMembers(Contact founder, Post post, Optional<Contact> known) throws IOException {
        String name = AddressBook.normalise(post.text());
        if (!Contact.isFounder(founder.key(), post.group()) || !AddressBook.isValid(name, true)) return;
        List<Card> cards;
        try {
            cards = new ArrayList<>(Post.readCards(post.data()));
        } catch (Malformed _) {
            return;
        }
        String self = file.book.ownCard().orElseThrow().address();
        boolean listsUs = cards.removeIf(card -> card.address().equals(self));
        if (!listsUs && known.isEmpty()) return;

        Contact group = known.isPresent() ? known.get() : file.book.addGroup(post.group(), name);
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
