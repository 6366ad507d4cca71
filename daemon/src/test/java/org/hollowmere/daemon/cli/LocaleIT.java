package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.Invitations;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that is not ASCII, through the launcher. Commands go by way of a file, so that this JVM's locale plays no part. */
class LocaleIT {
    private static final String PASSPHRASE = "лошадь батарея скрепка верно";
    private static final String LOOKALIKE = "яяяяяя яяяяяяя яяяяяяя яяяяя";

    @TempDir
    Path root;

    @BeforeEach
    void makeANewsroom() throws Exception {
        run("LANG=C", "newsroom init Courier --dir stick").succeeded();
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void namesAndPassphrasesSurviveAnyLocale(String locale) throws Exception {
        String card = desk(locale, PASSPHRASE, "init stick/invitation --name Zoë --testnet --bootstrap /dev/null")
                .succeeded()
                .strip();

        assertThat(run(locale, "newsroom add-journalist --dir stick " + card).succeeded())
                .contains("Zoë");
        assertThat(desk(locale, LOOKALIKE, "card").err()).contains("not the passphrase");
        desk("LANG=C.UTF-8", PASSPHRASE, "card").succeeded();
    }

    /** Persian and Arabic digits, a dotless i, a decimal comma, and a Buddhist year. */
    @ParameterizedTest
    @ValueSource(strings = {"fa-IR", "ar-EG", "tr-TR", "de-DE", "th-TH"})
    void numbersAreTheSameInEveryLocale(String tag) throws Exception {
        String locale = "HOLLOWMERE_JAVA_OPTS='-Duser.language=" + tag.replace("-", " -Duser.country=") + "'";
        run("LANG=C.UTF-8", "newsroom page --dir stick").succeeded();
        String page = Files.readString(root.resolve("stick/tips.html"));

        run(locale, "newsroom page --dir stick").succeeded();
        String said = run(locale, "newsroom init Other --dir other").succeeded()
                + run(locale, "newsroom show --dir other").succeeded()
                + run(locale, "router --help").succeeded()
                + desk(locale, "short", "init stick/invitation --name A --bootstrap /dev/null")
                        .err();

        assertThat(root.resolve("stick/tips.html")).content(UTF_8).isEqualTo(page);
        assertThat(said + Files.readString(root.resolve("other/invitation.svg")))
                .contains("at least 16 characters")
                .doesNotContainPattern("[\\p{Nd}&&[^0-9]]");
    }

    @Test
    void inputThatCannotBeDecodedIsRefused() throws Exception {
        assertThat(run("LANG=C.UTF-8", "newsroom init $'Se\\xf1or' --dir other").err())
                .contains("could not be read");
        assertThat(run(
                                "HOLLOWMERE_PASSPHRASE=$'se\\xf1or'",
                                "desk init stick/invitation --name A --data desk --testnet --bootstrap /dev/null")
                        .err())
                .contains("could not be read");
        assertThat(run("LANG=C.UTF-8", "tip send stick/invitation --message - <<< $'se\\xf1or'")
                        .err())
                .contains("not text in UTF-8");
    }

    @Test
    void aDeskThatWasLockedWithAMisreadPassphraseIsRepaired() throws Exception {
        String misread = new String(PASSPHRASE.getBytes(UTF_8), US_ASCII);
        var invitation =
                Invitations.fromLinkOrFile(root.resolve("stick/invitation").toString());
        JournalistStore.create(
                root.resolve("desk"), misread, "Ada", invitation, new BootstrapOptions(List.of(), true, 1));

        assertThat(desk("LANG=C", PASSPHRASE, "card").err()).contains("repair-passphrase");
        assertThat(desk("LANG=C", "ещё один", "repair-passphrase").exitCode()).isNotZero();
        desk("LANG=C", PASSPHRASE, "repair-passphrase").succeeded();

        desk("LANG=C", PASSPHRASE, "card").succeeded();
        assertThat(desk("LANG=C", LOOKALIKE, "card").err()).contains("not the passphrase");
    }

    private Run.Result desk(String locale, String passphrase, String arguments) throws Exception {
        return run(locale + " HOLLOWMERE_PASSPHRASE='" + passphrase + "'", "desk " + arguments + " --data desk");
    }

    private Run.Result run(String environment, String arguments) throws Exception {
        String script = "cd \"$1\"; unset ${!LC_*} LANG; env " + environment + " \"$2\" " + arguments;
        Path file = Files.writeString(root.resolve("script"), script);
        try (Run run = Run.program("bash", file, root, LocalRouter.launcher().toAbsolutePath())) {
            return run.finish();
        }
    }
}
