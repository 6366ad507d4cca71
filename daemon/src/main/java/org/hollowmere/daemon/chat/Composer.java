package org.hollowmere.daemon.chat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.newsroom.attachment.Attachment;
import org.hollowmere.newsroom.attachment.FileChanged;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;

/** Puts a new message in the history, and in the outbox once for each recipient, all in one commit. */
record Composer(ChatFile file) {
    static final long MAX_FILE_BYTES = (long) Post.MAX_PARTS * Post.PART_BYTES;

    private static final List<byte[]> NO_DATA = List.of(new byte[0]);

    static void checkLength(long fileBytes) throws Problem {
        if (fileBytes > MAX_FILE_BYTES)
            throw new Problem("A file may have " + (MAX_FILE_BYTES >> 20) + " MiB at most.", "Send it in pieces.");
    }

    void text(Contact to, String text) throws IOException, Problem {
        if (text.getBytes(StandardCharsets.UTF_8).length > Post.MAX_TEXT_BYTES)
            throw new Problem("A text may have " + Text.size(Post.MAX_TEXT_BYTES) + " at most.", "Send it as a file.");
        List<Contact> recipients = recipients(to);
        file.database.transaction(() -> queue(to, recipients, Post.Kind.TEXT, text, NO_DATA));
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
        if (known.isPresent() && !Contact.isFounder(self.address(), known.get().key()))
            throw new Problem(
                    "Only the founder of " + name + " can change its members.", "Ask them, or found another group.");
        if (members.size() >= Post.MAX_MEMBERS)
            throw new Problem("A group has " + Post.MAX_MEMBERS + " members at most, with you.", "Name fewer.");
        var cards = new ArrayList<>(List.of(self));
        for (Contact member : members) cards.add(cardOf(member));

        file.database.transaction(() -> {
            Contact group =
                    known.isPresent() ? known.get() : file.book.addGroup(self.address() + "/" + Post.newId(), name);
            var leftOut = new ArrayList<>(file.book.members(group));
            leftOut.removeAll(members);
            file.book.setMembers(group, members);
            if (!leftOut.isEmpty()) queue(group, leftOut, Post.Kind.MEMBERS, name, List.of(Post.writeCards(List.of())));
            queue(group, members, Post.Kind.MEMBERS, name, List.of(Post.writeCards(cards)));
        });
    }

    void leave(Contact group) throws IOException, Problem {
        List<Contact> members = recipients(group);
        file.database.transaction(() -> {
            queue(group, members, Post.Kind.LEAVE, "", NO_DATA);
            file.book.setMembers(group, List.of());
        });
    }

    static Card cardOf(Contact person) throws Problem {
        if (person.card() != null) return person.card();
        if (person.isGroup()) throw new Problem(person.name() + " is a group.", "Name a person.");
        throw new Problem(
                person.name() + " wrote from an address that takes no mail.",
                "Ask for their card in another way, and /add it.");
    }

    private List<Contact> recipients(Contact to) throws IOException, Problem {
        List<Contact> people = to.isGroup() ? file.book.members(to) : List.of(to);
        if (people.isEmpty())
            throw new Problem("Nobody is in " + to.name() + " with you.", "Its founder can add members.");
        for (Contact person : people) cardOf(person);
        return people;
    }

    private void queue(Contact to, Collection<Contact> recipients, Post.Kind kind, String text, List<byte[]> parts)
            throws IOException {
        String id = Post.newId();
        String group = to.isGroup() ? to.key() : "";
        for (int part = 0; part < parts.size(); part++)
            file.history.add(
                    to, History.SELF, new Post(id, kind, group, "", text, part, parts.size(), parts.get(part)));
        History.Message message = file.history.find(History.SELF, id).orElseThrow();
        for (Contact person : recipients) file.outbox.add(message, person);
    }
}
