package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.wire.Encoding;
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
        text(
                "invitation",
                new Invitation(
                                Example.NEWSROOM,
                                roster.terms().number(),
                                roster.terms().hosts(),
                                List.of())
                        .link());
        text("journalist card", Example.ada().card());
        hex("roster", Encoding.bytesOf(roster::write));
        hex("roster 2", Encoding.bytesOf(withAnAddedHost(roster.terms())::write));
        hex(
                "roster 5",
                Encoding.bytesOf(afterVersion2(withAnAddedHost(roster.terms()).terms())::write));
        text("key of host 1", HostKey.ofFirstHost(Example.HOST, roster).revealText());
        text(
                "key of host 3",
                HostKey.ofAddedHost(Example.seed(10), withAnAddedHost(roster.terms()), roster)
                        .revealText());
        hex("permit", Encoding.bytesOf(Permit.sign(Example.ROOT, roster.terms().number())::write));
        hex("prekey of Ada", Encoding.bytesOf(directory.prekeys().getFirst()::write));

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
        hex("receipt for tip", Receipt.sign(Example.HOST, tip.id()).signature());
        var credential = Credential.sign(Example.ADA, Example.address(Example.seed(9)), Example.address(Example.HOST));
        hex("credential of Ada", Encoding.bytesOf(credential::write));
        long nonce = 0;
        while (ProofOfWork.effort(tip.id(), nonce) < ProofOfWork.baseEffort(tip)) nonce++;
        text("base effort of tip", Long.toString(ProofOfWork.baseEffort(tip)));
        text("first proof for tip", Long.toString(nonce));
        text("its effort", Long.toString(ProofOfWork.effort(tip.id(), nonce)));

        Files.writeString(Path.of("target/newsroom-vectors.txt"), vectors);
        assertThat(PUBLISHED).hasContent(vectors.toString());
    }

    private static Roster withAnAddedHost(Roster.Terms first) throws Malformed {
        Address host = Example.address(Example.seed(10));
        var added = new Changes.Change(Changes.Kind.HOST_ADDED, host, 2, Example.DAY * 86_400_000L, 3);
        List<Address> hosts =
                Stream.concat(first.hosts().stream(), Stream.of(host)).toList();
        return Roster.sign(
                Example.ROOT,
                first.with(
                        2,
                        first.expires(),
                        hosts,
                        first.journalists(),
                        first.changes().and(List.of(added))));
    }

    private static Roster afterVersion2(Roster.Terms old) throws Malformed {
        List<Address> hosts = old.hosts();
        var changes = new Changes(
                3,
                List.of(
                        new Changes.Change(Changes.Kind.HOST_NAMED, hosts.get(0), 1, 0),
                        new Changes.Change(Changes.Kind.HOST_NAMED, hosts.get(1), 1, 0),
                        new Changes.Change(Changes.Kind.HOST_NAMED, hosts.get(2), 2, 0),
                        new Changes.Change(Changes.Kind.HOST_DOUBTED, hosts.get(2), 3, 0)));
        return Roster.sign(Example.ROOT, old.with(5, old.expires(), hosts, old.journalists(), changes));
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
