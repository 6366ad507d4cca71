package org.hollowmere.chat;

import java.io.IOException;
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
        Post post = postIn(message);
        Optional<History.Message> filed =
                isRepeat(message.from(), post) ? Optional.empty() : receiveNew(message.from(), post, replyTo);
        Contact sender = file.book.withKey(message.from()).orElse(null);
        if (sender == null) return filed;
        Gap gap = followsGap ? Gap.LOST : file.losses.before(post, sender);
        if (gap != Gap.NONE && filed.isPresent()) file.history.markGapBefore(sender, post, gap);
        else if (gap != Gap.NONE) markGapAlone(sender, post, gap);
        file.losses.onArrived(post, sender, gap != Gap.NONE);
        return filed;
    }

    private Post postIn(Event.Message message) {
        return Post.of(message)
                .renumbered(number -> file.columns.storedNumber(number, Columns.Direction.RECEIVED, message.from()));
    }

    /** A message with no words stands in for the discarded post, unless the loss is known or is none. */
    private void markGapAlone(Contact sender, Post discarded, Gap gap) throws IOException {
        var notice =
                new Post(discarded.id() + "/gap", Post.Kind.TEXT, "", Post.NO_NUMBER, List.of(), "", 0, 1, new byte[0]);
        boolean isKnown = isRepeat(sender.key(), notice)
                || file.history
                        .find(sender.id(), discarded.id())
                        .filter(known -> known.gap() != Gap.NONE)
                        .isPresent();
        if (isKnown || sender.blocked() || file.receipts.covers(sender, discarded.number() - 1)) return;
        file.history.add(sender, sender.id(), notice);
        file.history.markGapBefore(sender, notice, gap);
    }

    private Optional<History.Message> receiveNew(String from, Post post, @Nullable String replyTo) throws IOException {
        Contact sender = file.book.meet(from);
        Optional<Contact> group = file.book.withKey(post.group()).filter(Contact::isGroup);
        boolean isBlocked = sender.blocked() || group.filter(Contact::blocked).isPresent();
        // Streams have no order among them, and an older message may name hosts that its sender has left.
        if (replyTo != null && !sender.blocked() && !file.history.hasLaterThan(post, sender))
            file.book.setCard(sender, new Card(replyTo, sender.key()));
        for (Post.Seen seen : post.seen()) file.outbox.markReceived(seen, sender);
        Optional<MemberList> list = newList(post, from);
        if (group.isPresent() && list.isPresent()) new Composer(file).tellNewcomers(group.get(), list.get());

        switch (post.kind()) {
            case TEXT, FILE -> {
                heedList(post, sender.key());
                if (isBlocked) return Optional.empty();
                boolean isMember = group.isPresent() && file.groups.isMember(group.get(), sender);
                save(
                        isMember ? group.get() : sender,
                        sender,
                        post.kind() == Post.Kind.TEXT ? post.withData(new byte[0]) : post);
            }
            // If a block hid who has left a group, we would go on writing to them.
            case MEMBERS -> {
                if (!isBlocked
                        || (group.isPresent()
                                && file.groups.ownInvitation(group.get()).isPresent())) setMembers(sender, post, group);
                else discardMembers(sender, post);
            }
            case LEAVE -> {
                if (heedLeaving(sender, post)) save(group.orElseThrow(), sender, post);
            }
        }
        return file.history.find(sender.id(), post.id());
    }

    /** Whether it is here already, has been erased, or is blocked. */
    boolean needsNoRoom(Event.Message message) throws IOException {
        Post post = postIn(message);
        if (isRepeat(message.from(), post)) return true;
        Optional<Contact> sender = file.book.withKey(message.from());
        if (sender.isEmpty()) return false;
        Optional<History.Message> begun = file.history.find(sender.get().id(), post.id());
        return sender.get().blocked() || (begun.isPresent() && file.history.hasPart(begun.get(), post.part()));
    }

    /** For a message that there is no room to file. Whoever it removes from a group must get no more of our words. */
    void heedRemovals(Event.Message message) throws IOException {
        Post post = postIn(message);
        Optional<Contact> sender = file.book.withKey(message.from());
        if (isRepeat(message.from(), post)) return;
        if (post.kind() == Post.Kind.LEAVE && sender.isPresent()) heedLeaving(sender.get(), post);
        heedList(post, message.from());
    }

    /** Only removes members. */
    private void heedList(Post post, String sender) throws IOException {
        Optional<Contact> group = file.book.withKey(post.group());
        Optional<MemberList> list = newList(post, sender);
        if (group.isPresent() && list.isPresent()) file.groups.removeThoseNotOn(list.get(), group.get());
    }

    /** So is any post that takes the id of another without being a missing part of it, since it would never be shown. */
    private boolean isRepeat(String from, Post post) throws IOException {
        if (file.tombstones.has(Tombstones.ofMessage(from, post.id()))) return true;
        Optional<Contact> sender = file.book.withKey(from);
        return sender.isPresent()
                && file.history
                        .find(sender.get().id(), post.id())
                        .filter(known -> known.whole() || known.parts() != post.parts())
                        .isPresent();
    }

    private void save(Contact under, Contact sender, Post post) throws IOException {
        boolean isNew = file.history.find(sender.id(), post.id()).isEmpty();
        History.Message message = file.history.add(under, sender.id(), post);
        if (isNew && !file.receipts.covers(sender, post.number())) file.history.putBeforeLaterOnes(message);
        if (message.whole()) file.receipts.add(sender, post);
    }

    /** True if whoever left was a member. */
    private boolean heedLeaving(Contact sender, Post post) throws IOException {
        Leave leave;
        try {
            leave = Leave.parse(post.data());
        } catch (Malformed _) {
            return false;
        }
        if (leave.isPassedOn() && !Contact.isFounder(sender.key(), post.group())) return false;
        if (!file.groups.onLeft(post.group(), sender, leave)) return false;
        Contact group = file.book.withKey(post.group()).orElseThrow();
        // Only if it must, since this shows the members that we are online.
        boolean hasToldAll = leave.list() != MemberList.NO_ID
                && leave.list() == file.groups.current(group).id();
        if (file.groups.isOurs(group) && !hasToldAll) new Composer(file).passOn(group, leave.of(sender));
        return true;
    }

    /** Only a group's founder may say who is in it. */
    private Optional<MemberList> newList(Post post, String sender) throws IOException {
        boolean mayHaveList = post.kind() == Post.Kind.MEMBERS || post.kind() == Post.Kind.TEXT;
        if (!mayHaveList || !Contact.isFounder(sender, post.group())) return Optional.empty();
        try {
            MemberList list = MemberList.parse(post.data());
            return file.groups.isReplaced(post.group(), list) ? Optional.empty() : Optional.of(list);
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    private void discardMembers(Contact founder, Post post) throws IOException {
        Optional<MemberList> list = newList(post, founder.key());
        if (list.isPresent()) file.groups.onBlocked(post.group(), founder, list.get());
    }

    private void setMembers(Contact founder, Post post, Optional<Contact> known) throws IOException {
        Optional<MemberList> sent = newList(post, founder.key());
        if (sent.isEmpty()) return;
        String self = file.book.ownCard().orElseThrow().address();
        MemberList list = file.groups.withoutLeavers(post.group(), sent.get());
        boolean haveLeft = sent.get().find(self).isPresent() && list.find(self).isEmpty();
        if (list.find(self).isEmpty()) list = new MemberList(list.lineage(), List.of());
        if (haveLeft
                && (known.isEmpty() || file.groups.ownInvitation(known.get()).isEmpty())) return;

        Contact group = known.isPresent() ? known.get() : addGroup(founder, post);
        file.groups.set(group, list);
        for (Contact member : file.groups.members(group)) file.history.moveTo(group, member);
        save(group, founder, post.withData(list.toBytes()));
    }

    /** A stranger who could name it would get what is meant for another group. */
    private Contact addGroup(Contact founder, Post post) throws IOException {
        Optional<String> name = AddressBook.validName(post.text(), true);
        return name.isEmpty() || AddressBook.isUnnamed(founder)
                ? file.book.meet(post.group())
                : file.book.addGroup(post.group(), name.get());
    }
}
