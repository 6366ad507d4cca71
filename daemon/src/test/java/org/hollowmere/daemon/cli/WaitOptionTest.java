package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.source.RandomDelay;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WaitOptionTest {
    @Test
    void aSourceWaitsForARandomTimeUnlessOnATestnetOrToldNotTo() {
        RandomDelay usual = chosen(false);
        assertThat(Stream.generate(usual::draw).limit(100).distinct())
                .hasSizeGreaterThan(50)
                .allSatisfy(wait -> assertThat(wait).isBetween(Duration.ofSeconds(30), Duration.ofMinutes(5)));
        assertThat(chosen(false, "--no-wait").draw()).isZero();
        assertThat(chosen(true).draw()).isZero();
        assertThat(chosen(true, "--wait")).isEqualTo(usual);
    }

    @Test
    void aTestnetWithPublicCardsWaitsToo() {
        String card = RouterInfo.introduction(
                        new Seed(new byte[Seed.SIZE]), Endpoint.ipv4(0x0b000001, 1), new SodiumCrypto())
                .revealText();
        assertThat(new WaitOption().choose(RandomDelay.BEFORE_CALLING, new BootstrapOptions(List.of(card), true, 1)))
                .isEqualTo(RandomDelay.BEFORE_CALLING);
    }

    private static RandomDelay chosen(boolean testnet, String... arguments) {
        return CommandLine.populateCommand(new WaitOption(), arguments)
                .choose(RandomDelay.BEFORE_CALLING, new BootstrapOptions(List.of(), testnet, 1));
    }
}
