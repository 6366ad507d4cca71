package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.node.Budget;
import org.junit.jupiter.api.Test;

/** JSON allows strings with unpaired surrogates, and Python makes them from file names that are not UTF-8. */
class ApiRequestTest {
    @Test
    void keysThatDifferOnlyInAnUnpairedSurrogateAreDifferent() throws Rejection {
        assertThat(key("M\udcfcller")).isNotEqualTo(key("M\udcf6ller")).isNotEqualTo(key("M?ller"));
    }

    @Test
    void anOrdinaryKeyIsTheSha256OfItsUtf8() throws Rejection {
        assertThat(key("abc")).startsWith("ba7816bf");
    }

    @Test
    void aLabelThatAMailboxCouldNotStoreIsRefused() throws Rejection {
        assertThatThrownBy(request(Map.of("stream", "a\udce9"))::label).isInstanceOf(Rejection.class);
        assertThat(request(Map.of("stream", "a\ud83d\ude00")).label()).isEqualTo("a\ud83d\ude00");
    }

    private static String key(String text) throws Rejection {
        byte[] hash = request(Map.of("data", "", "key", text)).message().key();
        return HexFormat.of().formatHex(Objects.requireNonNull(hash));
    }

    private static ApiRequest request(Map<String, Object> fields) {
        return new ApiRequest(fields, new ApiReply(1, new OutputQueue(new Budget(1 << 20), () -> {}), () -> null));
    }
}
