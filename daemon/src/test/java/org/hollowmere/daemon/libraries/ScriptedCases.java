package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One puppet at a scripted router, for what a real one does not bring about on demand. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // Each test begins with start.
abstract class ScriptedCases {
    static final int MIB = 1 << 20;

    @TempDir
    Path folder;

    ScriptedRouter router;
    Peer puppet;

    @BeforeAll
    static void install() throws Exception {
        Library.installed();
    }

    @BeforeEach
    void listen() throws IOException {
        router = new ScriptedRouter(folder);
    }

    @AfterEach
    void stop() throws IOException {
        if (puppet != null) puppet.close();
        router.close();
    }

    /** {@code keeping} is "live", "file", or "existing" for a mailbox that does not say where. */
    void start(Library library, String keeping, Object... inReplyToOpen) throws Exception {
        puppet = library.startPuppet(folder, "name", keeping);
        router.open(inReplyToOpen);
        assertThat(puppet.line()).isEqualTo("me");
    }

    /** Those of a stored message that a library's {@code send} has sent. */
    static Object[] inSeries() {
        return new Object[] {"in_series", true};
    }

    /** The fields that make a message a live one. */
    static Object[] live() {
        return new Object[] {
            "deadline", System.currentTimeMillis() + Duration.ofHours(1).toMillis()
        };
    }
}
