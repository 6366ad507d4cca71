package org.hollowmere.core.netdb;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.Town;
import org.junit.jupiter.api.Test;

class DenialTest {
    private final Town town = new Town(0, 0);
    private final Liar home = new Liar(town, town.newSubnet());
    private final BlindedKey key = new BlindedKey(home.essentials.randomKey());
    private final Denial denial =
            Denial.make(town.crypto.signer(home.seed.reveal()), 1, key, true, Town.EPOCH, town.crypto);

    @Test
    void aFrontCannotAlterItOrKeepItForLater() {
        assertThat(denial.isValid(home.card, key, Town.EPOCH + 23_000, town.crypto))
                .isTrue();

        assertThat(denial.isValid(home.card, key, Town.EPOCH + 24_000, town.crypto))
                .isFalse();
        assertThat(denial.isValid(home.card, new BlindedKey(new byte[32]), Town.EPOCH, town.crypto))
                .isFalse();
        assertThat(denial.isValid(new Liar(town, town.newSubnet()).card, key, Town.EPOCH, town.crypto))
                .isFalse();
        assertThat(new Denial(1, false, Town.EPOCH, denial.signature())
                        .isValid(home.card, key, Town.EPOCH, town.crypto))
                .isFalse();
        assertThat(new Denial(1, true, Town.EPOCH + 1_000, denial.signature())
                        .isValid(home.card, key, Town.EPOCH, town.crypto))
                .isFalse();
    }
}
