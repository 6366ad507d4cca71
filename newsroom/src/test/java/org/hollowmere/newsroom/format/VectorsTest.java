package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.work.ProofOfWork;
import org.junit.jupiter.api.Test;

/** Checks the code against the published vectors. What it computed is left in target/, for a deliberate change. */
class VectorsTest {
    private static final Path PUBLISHED = Path.of("../docs/protocol/newsroom-vectors.txt");

    private final StringBuilder vectors = new StringBuilder("# Test vectors: see newsroom.md for the inputs.\n");

    @Test
    void theCodeComputesThePublishedVectors() throws Exception {
        KeyDirectory directory = Example.directory();
        Roster roster = directory.roster();
        text("fingerprint", Example.NEWSROOM.fingerprint());
        List<Address> hosts = List.of(Example.address(Example.HOST), Example.address(Example.seed(3)));
        text("invitation", new Invitation(Example.NEWSROOM, roster.terms().number(), hosts, List.of()).link());
        text("journalist card", Example.ada().card());
        hex("roster", Encoding.bytesOf(roster::write));
        hex("roster without Ben", Encoding.bytesOf(Example.withoutBen()::write));
        hex("prekey of Ada", Encoding.bytesOf(directory.prekeys().getFirst()::write));

        Phrase made = Phrase.generate(Example.random("phrase"));
        text("new phrase", made.revealText());
        hex(
                "its secret",
                Phrase.parse(made.revealText())
                        .stretch(Example.NEWSROOM)
                        .secret()
                        .reveal());

        ThreadKeys thread = Example.SOURCE.thread();
        text("phrase", Example.PHRASE.revealText());
        hex("source secret", Example.SOURCE.secret().reveal());
        hex("thread keys", Encoding.bytesOf(thread::write));
        hex("thread id", thread.id().reveal());
        text("thread name", thread.id().name());

        Item files = Example.files();
        Item tip = Example.tip();
        item("files", files);
        item("note", ResumeNote.seal(FilesLink.of(Example.FILES, files), Example.SOURCE));
        item("tip", tip);
        item("reply", Example.reply());
        hex(
                "tombstone of tip",
                Encoding.bytesOf(SealedLetter.open(tip, Example.ADAS_KEY).tombstone()::write));
        var mark = FetchMark.sign(
                Example.NEWSROOM, Example.ADA, tip.id(), tip.header().expires(), Example.DAY);
        hex("fetch mark", Encoding.bytesOf(mark::write));
        var credential = Credential.sign(Example.ADA, Example.address(Example.seed(9)), Example.NEWSROOM);
        hex("credential of Ada", Encoding.bytesOf(credential::write));
        long nonce = 0;
        while (ProofOfWork.effort(tip.id(), nonce) < BaseEffort.of(tip)) nonce++;
        text("base effort of tip", Long.toString(BaseEffort.of(tip)));
        text("first proof for tip", Long.toString(nonce));
        text("its effort", Long.toString(ProofOfWork.effort(tip.id(), nonce)));

        Files.writeString(Path.of("target/newsroom-vectors.txt"), vectors);
        assertThat(PUBLISHED).hasContent(vectors.toString());
    }

    private void item(String name, Item item) {
        hex(name, Encoding.bytesOf(item::write));
        hex(name + " id", item.id().reveal());
    }

    private void hex(String name, byte[] bytes) {
        text(name, HexFormat.of().formatHex(bytes));
    }

    private void text(String name, String value) {
        vectors.append(name).append(" = ").append(value).append('\n');
    }
}
