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
}
