package org.hollowmere.chat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.chat.MemberList.Member;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Puts a new message in the history, and in the outbox once for each recipient, all in one commit. */
record Composer(ChatFile file) {
    /** Of one leaving. A founder could leave any number of lists, with any cards. */
    private static final int MAX_TOLD = 3 * MemberList.MAX_MEMBERS;

    static void checkLength(long fileBytes) throws Problem {
        if (fileBytes > Post.MAX_FILE_BYTES)
            throw new Problem("A file may have " + (Post.MAX_FILE_BYTES >> 20) + " MiB at most.", "Send it in pieces.");
    }

    void text(Contact to, String text) throws IOException, Problem {
        if (text.getBytes(StandardCharsets.UTF_8).length > Post.MAX_TEXT_BYTES)
            throw new Problem("A text may have " + Text.size(Post.MAX_TEXT_BYTES) + " at most.", "Send it as a file.");
        List<Contact> recipients = recipients(to);
        // For a member whose other machine has fetched the last list, or who was away until it had expired.
        byte[] members =
                to.isGroup() && file.groups.isOurs(to) ? file.groups.current(to).toBytes() : new byte[0];
        file.database.transaction(() -> queue(to, recipients, Post.Kind.TEXT, text, List.of(members)));
    }

    void attach(Contact to, Attachment attachment) throws IOException, Problem {
        checkLength(attachment.length());
        List<Contact> recipients = recipients(to);
        var parts = new ArrayList<byte[]>();
        try {
            for (long at = 0; at == 0 || at < attachment.length(); at += Post.PART_BYTES)
                parts.add(attachment.read(at, (int) Math.min(Post.PART_BYTES, attachment.length() - at)));
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
        file.database.transaction(() -> queue(to, recipients, Post.Kind.FILE, attachment.name(), parts));
    }

    /** Founds a group, or changes one of ours. Those who are left out are told, but not who is in it now. */
    void setMembers(String name, Set<Contact> members) throws IOException, Problem {
        Card self = file.book.ownCard().orElseThrow();
        Optional<Contact> known = file.book.named(name);
        if (known.isPresent() && !file.groups.isOurs(known.get()))
            throw new Problem(
                    "Only the founder of " + name + " can change its members.", "Ask them, or found another group.");
        if (members.size() >= MemberList.MAX_MEMBERS)
            throw new Problem("A group has " + MemberList.MAX_MEMBERS + " members at most, with you.", "Name fewer.");
        var cards = new ArrayList<>(List.of(self));
        for (Contact member : members) cards.add(cardOf(member));

        file.database.transaction(() -> {
            Contact group =
                    known.isPresent() ? known.get() : file.book.addGroup(self.address() + "/" + Post.newId(), name);
            MemberList old = file.groups.current(group);
            List<Long> lineage = successorOf(old);
            var invited = new ArrayList<Member>();
            for (Card card : cards)
                invited.add(new Member(
                        card, old.find(card.address()).map(Member::invitation).orElse(lineage.getFirst())));
            var leftOut = new ArrayList<>(file.book.listedIn(group));
            leftOut.removeAll(members);
            queue(group, leftOut, Post.Kind.MEMBERS, name, List.of(new MemberList(lineage, List.of()).toBytes()));
            var list = new MemberList(lineage, invited);
            file.groups.set(group, list);
            Optional<History.Message> sent =
                    queue(group, file.book.listedIn(group), Post.Kind.MEMBERS, name, List.of(list.toBytes()));
            long newcomers =
                    members.stream().filter(it -> old.find(it.key()).isEmpty()).count();
            if (newcomers > 0 && newcomers < members.size()) file.unchecked.add(sent.orElseThrow());
        });
    }

    /**
     * Within a transaction. For members of a group of ours whom the leaver may not have told. A new list would bring back
     * whoever has been removed since, if this file is a restored backup.
     */
    void passOn(Contact group, Leave leave) throws IOException {
        queue(group, file.book.listedIn(group), Post.Kind.LEAVE, "", List.of(leave.toBytes()));
    }

    /** The founder is told even after leaving, since only they know everyone who has been added. */
    void leave(Contact group) throws IOException, Problem {
        long invitation = file.groups
                .ownInvitation(group)
                .orElseThrow(() -> new Problem("You are not in " + group.name() + ".", "/forget erases it."));
        var told = new LinkedHashSet<>(file.groups.members(group));
        if (!file.groups.isOurs(group))
            file.book.withKey(group.founder()).filter(it -> it.card() != null).ifPresent(told::add);
        var leave = new Leave(invitation, file.groups.current(group).id());
        file.database.transaction(() -> {
            Optional<History.Message> sent = queue(group, told, Post.Kind.LEAVE, "", List.of(leave.toBytes()));
            if (sent.isPresent() && !file.groups.isOurs(group)) file.unchecked.add(sent.get());
            file.groups.leave(group, invitation);
        });
    }

    /**
     * Within a transaction. If the list still has us though we have left, those on it who have not been told are told too. Only
     * until the leaving is checked, since later an answer would show the founder when we are online.
     */
    void tellNewcomers(Contact group, MemberList list) throws IOException {
        String self = file.book.ownCard().orElseThrow().address();
        Optional<Long> leaving = file.unchecked.of(group);
        Optional<Member> own = list.find(self);
        if (leaving.isEmpty() || own.isEmpty() || !file.groups.hasLeft(group.key(), own.get())) return;

        Set<String> told = new HashSet<>(List.of(self));
        for (long person : file.outbox.recipientsSince(leaving.get(), group))
            told.add(file.book.get(person).key());
        var newcomers = new ArrayList<Contact>();
        for (Member member : list.members()) {
            if (told.size() < MAX_TOLD && told.add(member.card().address())) newcomers.add(file.groups.meet(member));
        }
        queue(group, newcomers, Post.Kind.LEAVE, "", List.of(new Leave(own.get().invitation(), list.id()).toBytes()));
    }

    private static List<Long> successorOf(MemberList list) {
        return Stream.concat(Stream.of(Platform.current().random().nextLong()), list.lineage().stream())
                .limit(MemberList.MAX_LINEAGE)
                .toList();
    }

    static Card cardOf(Contact person) throws Problem {
        if (person.card() != null) return person.card();
        if (person.isGroup()) throw new Problem(person.name() + " is a group.", "Name a person.");
        throw new Problem(
                person.name() + " wrote from an address that takes no mail.",
                "Ask for their card in another way, and /add it.");
    }

    private List<Contact> recipients(Contact to) throws IOException, Problem {
        List<Contact> people = to.isGroup() ? file.groups.members(to) : List.of(to);
        if (people.isEmpty())
            throw new Problem("Nobody is in " + to.name() + " with you.", "Its founder can add members.");
        for (Contact person : people) cardOf(person);
        return people;
    }

    /** Empty if it has no recipients. */
    private Optional<History.Message> queue(
            Contact to, Collection<Contact> recipients, Post.Kind kind, String text, List<byte[]> parts)
            throws IOException {
        if (recipients.isEmpty()) return Optional.empty();
        String id = Post.newId();
        String group = to.isGroup() ? to.key() : "";
        for (int part = 0; part < parts.size(); part++)
            file.history.add(
                    to,
                    History.SELF,
                    new Post(id, kind, group, Post.NO_NUMBER, List.of(), text, part, parts.size(), parts.get(part)));
        History.Message message = file.history.find(History.SELF, id).orElseThrow();
        for (Contact person : recipients) {
            file.outbox.add(message, person);
            // Leaving is the way to be rid of a stranger's group, so it must not lift their quota.
            if (kind != Post.Kind.LEAVE) file.book.markSolicited(person);
        }
        return Optional.of(message);
    }
}
