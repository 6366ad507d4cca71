package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.source.Phrases;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Input as people copy it from a page or a letter, and as their editors save it. */
class PastedInputTest {
    private static final String BYTE_ORDER_MARK = Character.toString(0xfeff);
    private static final String NO_BREAK_SPACE = Character.toString(0xa0);

    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Seed keys = Seed.generate(random);
    private final Address address = keys.address(crypto);
    private final Path file;

    PastedInputTest(@TempDir Path root) {
        file = root.resolve("saved");
    }

    static Stream<UnaryOperator<String>> changes() {
        return Stream.of(
                text -> BYTE_ORDER_MARK + text + "\r\n",
                text -> NO_BREAK_SPACE + text + NO_BREAK_SPACE,
                text -> text.substring(0, 2) + Character.toString(0x200b) + text.substring(2),
                text -> text.substring(0, 2) + Character.toString(0xad) + text.substring(2),
                text -> "\"" + text + "\",",
                text -> "“" + text + "”",
                text -> "<" + text + ">",
                text -> "`" + text + "`.");
    }

    @ParameterizedTest
    @MethodSource("changes")
    void whatIsPastedMeansTheSame(UnaryOperator<String> change) throws Exception {
        var invitation = new Invitation(new NewsroomId(address.reveal()), List.of(address), List.of());
        String card = cardAt("192.0.2.7:7470");
        String phrase = Phrase.generate(random).revealText();

        assertThat(Converters.address(change.apply(address.revealText()))).isEqualTo(address);
        assertThat(BrowseCommand.urlOf(change.apply(address.revealText()))).isEqualTo("http://" + address.revealText());
        assertThat(Phrases.parse(change.apply(phrase)).revealText()).isEqualTo(phrase);
        assertThat(Invitations.fromLinkOrFile(change.apply(invitation.link()))).isEqualTo(invitation);
        for (Charset encoding : List.of(UTF_8, UTF_16, UTF_16LE)) {
            Files.writeString(file, change.apply(invitation.link()), encoding);
            assertThat(Invitations.fromLinkOrFile(file.toString())).isEqualTo(invitation);
            Files.writeString(file, BYTE_ORDER_MARK + "# Zoë’s\r\n" + change.apply(card) + "\r\n", encoding);
            assertThat(BootstrapFile.read(file, crypto))
                    .map(RouterInfo::revealText)
                    .containsExactly(card);
        }
    }

    @Test
    void contactCardsMayHaveComeByMail() throws Exception {
        List<String> cards = List.of(cardAt("192.0.2.7:7470"), cardAt("192.0.2.8:7470"));
        String mailed =
                "H" + String.join("\r\n", cards).replaceAll(".{72}", "$0\r\n> ").substring(1);

        Files.writeString(file, mailed);
        assertThat(BootstrapFile.read(file, crypto)).map(RouterInfo::revealText).isEqualTo(cards);

        Files.writeString(file, mailed + "\r\n\r\nGreetings");
        assertThatThrownBy(() -> BootstrapFile.read(file, crypto)).hasMessageContaining("Line 8 ");
    }

    @Test
    void anInvitationNeedsACardThatIsNoFarEnd(@TempDir Path stick) throws Exception {
        var crypto = new SodiumCrypto();
        var random = new SplittableRandom(1);
        List<RouterInfo> relays = IntStream.range(0, 30)
                .mapToObj(subnet -> Endpoint.ipv4((0x2000 + subnet) << 16 | 1, 7117))
                .map(at -> RouterInfo.introduction(Seed.generate(random), at, crypto))
                .toList();
        List<Contact> contacts = relays.stream().map(RouterInfo::contact).toList();
        List<String> lowestFirst = RelayRoles.unlikelyFarEnds(contacts, contacts.size(), Internet.PUBLIC).stream()
                .map(relay -> relays.get(contacts.indexOf(relay)).revealText())
                .toList();
        Main.run("newsroom", "init", "The Courier", "--dir=" + stick);

        Files.write(file, lowestFirst.subList(27, 30));
        assertThat(Main.run("newsroom", "invite", "--routers=" + file, "--dir=" + stick))
                .isNotZero();
        Files.write(file, List.of(lowestFirst.get(0), lowestFirst.get(28), lowestFirst.get(29)));
        assertThat(Main.run("newsroom", "invite", "--routers=" + file, "--dir=" + stick))
                .isZero();
    }

    @Test
    void anEmptyListOfRoutersReplacesNoInvitation(@TempDir Path stick) throws Exception {
        assertThat(Main.run("newsroom", "init", "The Courier", "--dir=" + stick))
                .isZero();
        Files.writeString(stick.resolve("invitation"), "the earlier one");
        Files.writeString(file, "");

        assertThat(Main.run("newsroom", "invite", "--routers=" + file, "--dir=" + stick))
                .isNotZero();
        assertThat(stick.resolve("invitation")).hasContent("the earlier one");
    }

    @Test
    void aConfigurationFileMayHaveAByteOrderMarkAndPathsInTheHomeFolder() throws Exception {
        Path inHome = Path.of(DataOption.home(System.getenv()), "hollow");

        assertThat(settings(BYTE_ORDER_MARK + "data = \"~/hollow\"\r\n", UTF_8).data())
                .isEqualTo(inHome);
        assertThat(settings("", UTF_8, "--bootstrap=~/hollow").bootstrap()).isEqualTo(inHome);
        assertThat(settings("data = './~'", UTF_8).data()).isEqualTo(file.resolveSibling("./~"));
    }

    @Test
    void whatCannotBeReadInItIsNamed() {
        assertThatThrownBy(() -> settings("relay = true", UTF_16)).hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> settings("relay = true\nsocks =" + NO_BREAK_SPACE + "7480\n", UTF_8))
                .hasMessageContaining("U+00A0, NO-BREAK SPACE");
        assertThatThrownBy(() -> settings("data = “here”", UTF_8)).hasMessageContaining("LEFT DOUBLE QUOTATION MARK");
        assertThatThrownBy(() -> settings("data = ''", UTF_8)).hasMessageContaining("'data' is empty");
        for (String path : List.of("~alice/hollow", "$HOME/hollow")) {
            assertThatThrownBy(() -> settings("data = '" + path + "'", UTF_8)).hasMessageContaining("only a shell");
        }
    }

    @Test
    void browseOpensNothingOutsideTheNetwork() throws Exception {
        assertThat(BrowseCommand.urlOf("https://a.hollow:8443/b/")).isEqualTo("https://a.hollow:8443/b/");
        for (String outside : List.of("example.org", "file:///etc/passwd", "http://a.hollow@example.org/")) {
            assertThatThrownBy(() -> BrowseCommand.urlOf(outside)).hasMessageContaining("not an address");
        }
    }

    private String cardAt(String endpoint) {
        return RouterInfo.introduction(keys, UdpSocket.endpointOf(Converters.socketAddress(endpoint)), crypto)
                .revealText();
    }

    private Settings settings(String text, Charset encoding, String... options) throws Exception {
        Files.writeString(file, text, encoding);
        String[] arguments = Stream.concat(Stream.of("router", "--config=" + file), Stream.of(options))
                .toArray(String[]::new);
        var command =
                Main.commandLine("router").parseArgs(arguments).subcommand().commandSpec();
        return ((RouterCommand) command.userObject()).settings();
    }
}
