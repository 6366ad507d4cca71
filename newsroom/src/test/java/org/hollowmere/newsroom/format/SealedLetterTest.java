package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Test;

class SealedLetterTest {
    @Test
    void everyJournalistOpensATipAndItsSourceReadsOnlyItsMemo() throws Exception {
        Item tip = Example.tip();
        for (DecryptionKey key : List.of(Example.ADAS_KEY, Example.BENS_KEY)) {
            SealedLetter.Opened opened = SealedLetter.open(tip, key);
            assertThat(opened.letter().text()).isEqualTo("The ledger is real.");
            assertThat(opened.tombstone().item(Example.NEWSROOM)).isEqualTo(tip.id());
        }
        assertThat(SealedLetter.memo(tip, Example.SOURCE))
                .isEqualTo(new Memo(
                        0,
                        Example.FILES.tagOf(
                                Example.tipLetter().text(), Example.tipLetter().attachments()),
                        Example.files().id()));
        assertThatThrownBy(() -> SealedLetter.open(tip, Example.SOURCE.replyKey()))
                .isInstanceOf(Malformed.class);
    }

    @Test
    void aTipTellsItsReadersWhichTipsItsSourceHadSeenAndIsNoLongerForIt() throws Exception {
        ItemId earlier = Example.tip().id();
        Item tip = tipAfter(List.of(earlier));

        assertThat(SealedLetter.open(tip, Example.BENS_KEY).seen().tags()).containsExactly(SeenTips.tagOf(earlier));
        assertThat(tip.payload()).hasSameSizeAs(Example.reply().payload());
    }

    @Test
    void whatASourceHadSeenIsUnknownIfTheListIsAbsentOrDidNotFit() throws Exception {
        ItemId earlier = Example.tip().id();
        assertThat(List.of(
                        Example.tip(),
                        tipAfter(Collections.nCopies(128, earlier)),
                        tipAfter(Collections.nCopies(127, earlier))))
                .map(tip -> SealedLetter.open(tip, Example.BENS_KEY).seen().isKnown())
                .containsExactly(false, false, true);
    }

    @Test
    void theSourceAndColleaguesOpenAReply() throws Exception {
        for (DecryptionKey key : List.of(Example.SOURCE.replyKey(), Example.BENS_KEY)) {
            assertThat(SealedLetter.open(Example.reply(), key).letter().journalist())
                    .isEqualTo(Example.ada().id());
        }
    }

    @Test
    void noByteCanBeAlteredNotEvenInAnotherReadersSlot() throws Exception {
        byte[] original = Encoding.bytesOf(Example.tip()::write);
        for (int at = 0; at < original.length; at += at < 200 ? 1 : 7) {
            byte[] altered = original.clone();
            altered[at] ^= 1;
            assertThatThrownBy(() -> open(altered, Example.NEWSROOM), "byte %d", at)
                    .isInstanceOf(Malformed.class);
        }
    }

    @Test
    void whoeverHasTheKeyOfItsBoxCannotAlterAByte() throws Exception {
        Item tip = Example.tip();
        Seed boxKey = Example.SOURCE.boxKey(Example.DAY);
        for (int at = 0; at < tip.payload().length; at += at < 200 ? 1 : 7) {
            byte[] altered = tip.payload().clone();
            altered[at] ^= 1;
            assertDoesNotOpen(Item.inBox(Example.NEWSROOM, tip.header(), altered, boxKey));
        }
        Item.Header header = tip.header();
        var longer = new Item.Header(
                header.format(), header.kind(), false, header.box(), header.day(), header.expires() + 1, header.lock());
        assertDoesNotOpen(Item.inBox(Example.NEWSROOM, longer, tip.payload(), boxKey));
        assertDoesNotOpen(Item.inBox(NewsroomId.of(Example.seed(99)), header, tip.payload(), boxKey));
    }

    @Test
    void knowingABoxIsNotEnoughToPutAnythingInIt() throws Exception {
        Item tip = Example.tip();
        assertMalformed(Item.inBox(Example.NEWSROOM, tip.header(), tip.payload(), Example.HOST));
    }

    @Test
    void aLetterTooShortToHaveABodyIsMalformed() throws Exception {
        assertMalformed(
                Item.inBox(Example.NEWSROOM, Example.tip().header(), new byte[0], Example.SOURCE.boxKey(Example.DAY)));
    }

    @Test
    void filesCannotBeDatedAfterTheirLetter() throws Exception {
        var link = new FilesLink(new FilesKey(Example.seed(1), Example.DAY + 2, Example.DAY + 3, 0), new byte[32]);
        var letter = new Letter(
                Example.SOURCE.thread(),
                null,
                0,
                0,
                Example.DAY,
                "",
                List.of(new Letter.Attachment("a", 0, Treatment.UNTOUCHED)),
                link);
        assertDoesNotOpen(SealedLetter.tip(letter, Example.SOURCE, Example.directory(), false, Example.random("tip")));
    }

    @Test
    void aLetterCannotBeMovedToAnotherNewsroom() throws Exception {
        byte[] tip = Encoding.bytesOf(Example.tip()::write);
        assertThatThrownBy(() -> open(tip, NewsroomId.of(Example.seed(99)))).isInstanceOf(Malformed.class);
    }

    @Test
    void aJournalistCannotWriteAsTheSourceOrAsAColleague() throws Exception {
        for (Letter letter : List.of(Example.tipLetter(), Example.replyLetter())) {
            Item forged = SealedLetter.reply(letter, Example.BEN, Example.directory(), Example.random("forgery"));
            assertThatThrownBy(() -> SealedLetter.open(forged, Example.ADAS_KEY))
                    .hasMessageContaining("signature");
        }
    }

    @Test
    void shortTipsAreAllOneSizeAndTheLongestFits() throws Exception {
        assertThat(tipOf("a", 0).size()).isEqualTo(tipOf("a".repeat(2000), 1).size());
        Item longest = tipOf("a".repeat(Letter.MAX_TEXT_BYTES), Letter.MAX_ATTACHMENTS);
        assertThat(open(Encoding.bytesOf(longest::write), Example.NEWSROOM).attachments())
                .hasSize(Letter.MAX_ATTACHMENTS);
    }

    @Test
    void onlyTheTokenMakesATombstone() throws Exception {
        byte[] guessed = Encoding.bytesOf(Example.tip().tombstone(Example.seed(0))::write);
        assertThatThrownBy(() -> Encoding.whole(guessed, Tombstone::read)).isInstanceOf(Malformed.class);
    }

    @Test
    void aChunkOfFilesThatHaveChangedIsNeverProduced() throws Exception {
        Manifest manifest = Example.files().manifest();
        byte[] second = Example.FILES.chunk(manifest, 1, Example::plaintext).orElseThrow();
        assertThat(Example.FILES.open(1, second)).startsWith(Example.plaintext(Manifest.CHUNK, 1000));
        assertThat(Example.FILES.chunk(manifest, 1, (_, length) -> new byte[length]))
                .isEmpty();
        assertThat(manifest.matches(0, second)).isFalse();
    }

    @Test
    void paddingAddsLittleAndStaysWithinTheLimit() {
        for (long length = 1 << 16; length <= Manifest.MAX_LENGTH; length += length / 7) {
            assertThat(new FilesKey(Example.seed(1), 1, 2, length).paddedLength())
                    .isBetween(length, Math.min(Manifest.MAX_LENGTH, length + length / 32));
        }
    }

    private static Item tipOf(String text, int files) throws Exception {
        var attachments = Collections.nCopies(
                files, new Letter.Attachment("n".repeat(Letter.MAX_FILE_NAME_BYTES), 0, Treatment.UNTOUCHED));
        FilesLink link = files == 0 ? null : new FilesLink(new FilesKey(Example.seed(1), 1, 2, 0), new byte[32]);
        var letter = new Letter(Example.SOURCE.thread(), null, 0, 0, Example.DAY, text, attachments, link);
        return SealedLetter.tip(letter, Example.SOURCE, Example.directory(), false, Example.random("tip"));
    }

    private static Letter open(byte[] item, NewsroomId newsroom) throws Malformed {
        return SealedLetter.open(Item.read(new WireReader(item), newsroom), Example.ADAS_KEY)
                .letter();
    }

    private static void assertDoesNotOpen(Item item) {
        assertThatThrownBy(() -> SealedLetter.open(item, Example.ADAS_KEY)).isInstanceOf(Malformed.class);
    }

    private static void assertMalformed(Item item) {
        var bytes = new WireReader(Encoding.bytesOf(item::write));
        assertThatThrownBy(() -> Item.read(bytes, Example.NEWSROOM)).isInstanceOf(Malformed.class);
    }

    private static Item tipAfter(List<ItemId> seen) throws Exception {
        return SealedLetter.tip(
                Example.tipLetter(),
                Example.SOURCE,
                Example.directory(),
                false,
                SeenTips.of(seen),
                Example.random("tip"));
    }
}
