package org.hollowmere.newsroom.protocol;

import java.util.List;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Permit;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.store.wire.Encoding;

/** What a host is asked. Each is one message on a stream, and gets one {@link Response}, in order. */
public sealed interface Request {
    /** Of requests and responses alike. Stored formats have their own. */
    int VERSION = 3;

    int MAX_BOXES = 2 * (Roster.MAX_RETENTION_DAYS + 3);

    record GetDirectory(int firstWeek, int weeks) implements Request {}

    record PutDirectory(KeyDirectory directory) implements Request {}

    /** The proof is a nonce for {@link ProofOfWork}. */
    record Put(long proof, Item item) implements Request {}

    record PutChunk(ItemId item, int index, byte[] sealed) implements Request {}

    record Get(ItemId item) implements Request {}

    record GetChunk(ItemId item, int index) implements Request {}

    record GetProgress(ItemId item) implements Request {}

    /** The proof is looked at only by a host that does not hold the item. */
    record Delete(Deletion deletion) implements Request {}

    /** Which of these items have been deleted. */
    record GetTombstones(List<ItemId> items) implements Request {}

    /** For sources. */
    record ListBoxes(Cursor after, List<MailboxTag> boxes) implements Request {}

    /** For journalists. */
    record ListLetters(Cursor after, Credential credential) implements Request {}

    /** A desk has the letters up to there in the log, with all their files, {@code except} for those. */
    record Acknowledge(Cursor upTo, Credential credential, List<ItemId> except) implements Request {}

    /** For the newsroom's other hosts. */
    record ListAll(Cursor after) implements Request {}

    /** From one host to another: there is something new to copy. */
    record Changed() implements Request {}

    /** Before a host is removed: catch up with the others afresh. To an only host: its roster is the newest. */
    record CatchUp(Permit permit) implements Request {}

    /** With which of the other hosts it has caught up. Its freshness cannot say, while one of them is dead. */
    record GetCopied() implements Request {}

    static Request parse(byte[] bytes, NewsroomId newsroom) throws Malformed {
        var in = new WireReader(bytes);
        Encoding.version(in, VERSION, VERSION);
        return in.end(
                switch (in.u8()) {
                    case 1 -> new GetDirectory(Encoding.number(in), in.u8());
                    case 2 -> new PutDirectory(KeyDirectory.read(in, newsroom));
                    case 3 -> new Put(in.i64(), Item.read(in, newsroom));
                    case 4 -> new PutChunk(ItemId.read(in), Encoding.number(in), in.rest());
                    case 5 -> new Get(ItemId.read(in));
                    case 6 -> new GetChunk(ItemId.read(in), Encoding.number(in));
                    case 7 -> new GetProgress(ItemId.read(in));
                    case 8 -> new Delete(Deletion.read(in));
                    case 9 ->
                        new ListBoxes(
                                Cursor.read(in), Encoding.list(in, MAX_BOXES, _ -> new MailboxTag(in.bytes(Id.SIZE))));
                    case 10 -> new ListLetters(Cursor.read(in), Credential.read(in));
                    case 11 -> new ListAll(Cursor.read(in));
                    case 12 -> new Changed();
                    case 13 -> new GetTombstones(Encoding.list(in, Response.Listing.PAGE, ItemId::read));
                    case 14 ->
                        new Acknowledge(
                                Cursor.read(in),
                                Credential.read(in),
                                Encoding.list(in, Response.Listing.PAGE, ItemId::read));
                    case 15 -> new CatchUp(Permit.read(in, newsroom));
                    case 16 -> new GetCopied();
                    default -> throw new Malformed("unknown request");
                });
    }

    default byte[] toBytes() {
        var out = new WireWriter().u8(VERSION);
        switch (this) {
            case GetDirectory(int firstWeek, int weeks) ->
                out.u8(1).u32(firstWeek).u8(weeks);
            case PutDirectory(KeyDirectory directory) -> directory.write(out.u8(2));
            case Put(long proof, Item item) -> item.write(out.u8(3).i64(proof));
            case PutChunk(ItemId item, int index, byte[] sealed) ->
                out.u8(4).bytes(item.reveal()).u32(index).bytes(sealed);
            case Get(ItemId item) -> out.u8(5).bytes(item.reveal());
            case GetChunk(ItemId item, int index) ->
                out.u8(6).bytes(item.reveal()).u32(index);
            case GetProgress(ItemId item) -> out.u8(7).bytes(item.reveal());
            case Delete(Deletion deletion) -> deletion.write(out.u8(8));
            case ListBoxes(Cursor after, List<MailboxTag> boxes) -> Encoding.writeIds(after.write(out.u8(9)), boxes);
            case ListLetters(Cursor after, Credential credential) -> credential.write(after.write(out.u8(10)));
            case ListAll(Cursor after) -> after.write(out.u8(11));
            case Changed() -> out.u8(12);
            case CatchUp(Permit permit) -> permit.write(out.u8(15));
            case GetCopied() -> out.u8(16);
            case GetTombstones(List<ItemId> items) -> Encoding.writeIds(out.u8(13), items);
            case Acknowledge(Cursor upTo, Credential credential, List<ItemId> except) -> {
                credential.write(upTo.write(out.u8(14)));
                Encoding.writeIds(out, except);
            }
        }
        return out.toBytes();
    }
}
