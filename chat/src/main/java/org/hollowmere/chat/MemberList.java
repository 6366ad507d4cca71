package org.hollowmere.chat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.store.wire.Encoding;

/**
 * Who is in a group, by its founder's word.
 *
 * @param lineage this list's random id, and then those of the lists that it replaces, the newest first. A counter would go back
 *     if the founder's file were restored, and members would then ignore a removal
 */
record MemberList(List<Long> lineage, List<Member> members) {
    static final int MAX_MEMBERS = 20;
    static final int MAX_LINEAGE = 64;

    /** The id of every list and invitation of version 1. */
    static final long NO_ID = 0;

    /** {@code invitation} is the id of the list that added them. Leaving ends it, whatever lists repeat it later. */
    record Member(Card card, long invitation) {}

    static MemberList parse(byte[] data) throws Malformed {
        return Encoding.whole(data, MemberList::read);
    }

    long id() {
        return lineage.getFirst();
    }

    Optional<Member> find(String address) {
        return members.stream().filter(it -> it.card.address().equals(address)).findFirst();
    }

    byte[] toBytes() {
        return Encoding.bytesOf(out -> {
            Encoding.writeList(out, members, (member, _) -> Encoding.writeText(out, member.card.drop()));
            for (Member member : members) out.i64(member.invitation);
            Encoding.writeList(out, lineage, (id, _) -> out.i64(id));
        });
    }

    private static MemberList read(WireReader in) throws Malformed {
        List<Card> cards = Encoding.list(in, MAX_MEMBERS, _ -> Card.parse(Encoding.text(in)));
        boolean hasIds = in.remaining() > 0;
        var members = new ArrayList<Member>();
        for (Card card : cards) members.add(new Member(card, hasIds ? in.i64() : NO_ID));
        List<Long> lineage = hasIds ? Encoding.list(in, MAX_LINEAGE, WireReader::i64) : List.of(NO_ID);
        if (lineage.isEmpty()) throw new Malformed("the list has no id");
        return new MemberList(lineage, members);
    }
}
