package org.hollowmere.lab.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TransfersTest {
    private final Payload payload = new Payload(3 << 20);

    @Test
    void aMisplacedPieceIsNoticed() {
        assertThatThrownBy(() -> payload.new Check().write(payload.read(1 << 20, 1 << 20)))
                .hasMessage("wrong bytes after 0");
    }

    @Test
    void soIsAMissingByte() {
        var in = new ByteArrayInputStream(payload.read(0, (3 << 20) - 1));

        assertThatThrownBy(() -> payload.expectFrom(in)).hasMessageStartingWith("cut short");
    }

    @Test
    @Tag("slow")
    void aTransferThatPassesItsLimitFailsTheCommand() {
        var out = new StringWriter();

        int status = new CommandLine(new TransfersCommand())
                .setOut(new PrintWriter(out))
                .execute(
                        "../scenarios/transfers/internet.json --simulated --routers 40 --line home-open --pairs 1 --sizes 1MB,30MB --limit 20"
                                .split(" ", -1));

        assertThat(out.toString()).containsPattern(" 1000000 +8.0 +\\d").containsPattern(" 30000000 +8.0 +failed");
        assertThat(status).isOne();
    }

    @Test
    @Tag("slow")
    void everyCaseOfEverySeedIsTimedAndNoneBeatsItsLine() {
        var out = new StringWriter();

        int status = new CommandLine(new SizesCommand())
                .setOut(new PrintWriter(out))
                .execute(
                        "../scenarios/transfers/sizes.json --routers 40 --line home-open --pairs 1 --seeds 2 --sizes 1MB --chat"
                                .split(" ", -1));

        assertThat(out.toString())
                .containsPattern("first +1000000 +2 +[1-9]")
                .containsPattern("warm +1000000 +2 +[1-9].* alone, .* beside it")
                .containsPattern("again +1000000 +2 +[1-9]");
        assertThat(status).isZero();
    }

    @Test
    void aSizeThatNoMessageCanHaveIsRefused() {
        var err = new StringWriter();

        int status = new CommandLine(new SizesCommand())
                .setErr(new PrintWriter(err))
                .execute("../scenarios/transfers/sizes.json", "--sizes", "2MB");

        assertThat(err.toString()).contains("at most 1MiB");
        assertThat(status).isEqualTo(2);
    }
}
