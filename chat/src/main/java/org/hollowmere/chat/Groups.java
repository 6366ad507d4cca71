package org.hollowmere.chat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.hollowmere.chat.MemberList.Member;
import org.hollowmere.store.sql.Database;

/**
 * Who is in each group: those on its founder's newest list whose invitations have not ended. That is an observed-remove set,
 * so the order in which lists and leavings come does not matter.
 */
record Groups(Database database, Columns columns, AddressBook book, Tombstones tombstones) {
    /** Of one person, about groups in which we do not know them to be. They fit in what a contact counts for. */
    private static final int MAX_EARLY_TOMBSTONES = 32;

    /** Empty unless we are in it. */
    Optional<Long> ownInvitation(Contact group) throws IOException {
        return database.first(
                "SELECT invitation FROM contact WHERE id = ? AND invitation IS NOT NULL",
                row -> columns.readId(row, 1),
                group.id());
    }

    /** The others. A group that we are no longer in has none. */
    List<Contact> members(Contact group) throws IOException {
        return ownInvitation(group).isPresent() ? book.listedIn(group) : List.of();
    }

    boolean isMember(Contact group, Contact person) throws IOException {
        return ownInvitation(group).isPresent() && invitationOf(group, person).isPresent();
    }

    /** With us first, if we are in it. Only a founder knows the others after leaving. */
    MemberList current(Contact group) throws IOException {
        var members = new ArrayList<Member>();
        Optional<Long> own = ownInvitation(group);
        if (own.isPresent()) members.add(new Member(self(), own.get()));
        for (Contact other : book.listedIn(group))
            members.add(new Member(
                    Objects.requireNonNull(other.card()),
                    invitationOf(group, other).orElseThrow()));
        return new MemberList(lineage(group), members);
    }

    boolean isReplaced(String groupKey, MemberList list) throws IOException {
        Optional<Contact> group = book.withKey(groupKey);
        return (group.isPresent() && lineage(group.get()).indexOf(list.id()) > 0)
                || tombstones.has(Tombstones.ofList(groupKey, list.id()));
    }

    MemberList withoutLeavers(String groupKey, MemberList list) throws IOException {
        var staying = new ArrayList<Member>();
        for (Member member : list.members()) {
            if (!hasLeft(groupKey, member)) staying.add(member);
        }
        return new MemberList(list.lineage(), staying);
    }

    boolean hasLeft(String groupKey, Member member) throws IOException {
        return tombstones.has(Tombstones.ofInvitation(groupKey, member.card().address(), member.invitation()));
    }

    void set(Contact group, MemberList list) throws IOException {
        String self = self().address();
        database.update(
                "UPDATE contact SET lineage = ?, invitation = ? WHERE id = ?",
                columns.data(new MemberList(list.lineage(), List.of()).toBytes()),
                list.find(self).map(own -> columns.id(own.invitation())).orElse(null),
                group.id());
        clear(group);
        for (Member member : list.members()) {
            if (member.card().address().equals(self)) continue;
            database.update(
                    "INSERT OR IGNORE INTO member VALUES (?, ?, ?)",
                    group.id(),
                    meet(member).id(),
                    columns.id(member.invitation()));
        }
    }

    Contact meet(Member member) throws IOException {
        Contact person = book.meet(member.card().address());
        // A card that names other hosts would divert that person's mail, so a third party replaces none.
        if (person.card() == null) book.setCard(person, member.card());
        return person;
    }

    /** True if it has removed them. Otherwise the list with that invitation may be yet to come. */
    boolean onLeft(String groupKey, Contact sender, Leave leave) throws IOException {
        long invitation = leave.invitation();
        String leaver = leave.isPassedOn() ? leave.member() : sender.key();
        byte[] ended = Tombstones.ofInvitation(groupKey, leaver, invitation);
        if (tombstones.has(ended)) return false;
        Optional<Contact> group = book.withKey(groupKey);
        Optional<Contact> person = book.withKey(leaver);
        if (group.isPresent()
                && person.isPresent()
                && invitationOf(group.get(), person.get()).equals(Optional.of(invitation))) {
            if (leave.isFinal()) tombstones.add(ended, group.get().id());
            remove(group.get(), person.get());
            return true;
        }
        if (leave.isFinal()) tombstones.add(ended, sender.id());
        tombstones.keepNewest(sender.id(), MAX_EARLY_TOMBSTONES);
        return false;
    }

    void removeThoseNotOn(MemberList list, Contact group) throws IOException {
        for (Contact member : members(group)) {
            if (list.find(member.key()).isEmpty()) remove(group, member);
        }
    }

    /** Or a list that it replaces could come after the block has ended, and give us members who have been removed. */
    void onBlocked(String groupKey, Contact founder, MemberList list) throws IOException {
        for (long replaced :
                list.lineage().stream().skip(1).limit(MAX_EARLY_TOMBSTONES / 2).toList())
            tombstones.add(Tombstones.ofList(groupKey, replaced), founder.id());
        tombstones.keepNewest(founder.id(), MAX_EARLY_TOMBSTONES);
    }

    void leave(Contact group, long invitation) throws IOException {
        tombstones.add(Tombstones.ofInvitation(group.key(), self().address(), invitation), group.id());
        database.update("UPDATE contact SET invitation = NULL WHERE id = ?", group.id());
        if (!isOurs(group)) clear(group);
    }

    private void remove(Contact group, Contact person) throws IOException {
        database.update("DELETE FROM member WHERE of_group = ? AND person = ?", group.id(), person.id());
    }

    void forget(Contact group) throws IOException {
        for (long list : lineage(group)) {
            if (list != MemberList.NO_ID) tombstones.add(Tombstones.ofList(group.key(), list));
        }
        clear(group);
    }

    boolean isOurs(Contact group) throws IOException {
        return Contact.isFounder(self().address(), group.key());
    }

    private void clear(Contact group) throws IOException {
        database.update("DELETE FROM member WHERE of_group = ?", group.id());
    }

    private Optional<Long> invitationOf(Contact group, Contact person) throws IOException {
        return database.first(
                "SELECT invitation FROM member WHERE of_group = ? AND person = ?",
                row -> columns.readId(row, 1),
                group.id(),
                person.id());
    }

    private List<Long> lineage(Contact group) throws IOException {
        return database.first(
                        "SELECT lineage FROM contact WHERE id = ? AND lineage IS NOT NULL",
                        row -> MemberList.parse(columns.readData(row, 1)).lineage(),
                        group.id())
                .orElse(List.of(MemberList.NO_ID));
    }

    private Card self() throws IOException {
        return book.ownCard().orElseThrow();
    }
}
