package org.hollowmere.daemon.newsroom;

import java.nio.file.Path;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The source's and the journalist's pages, in Chromium, on real routers. It leaves target/screenshots to look at. */
class PagesIT {
    @RegisterExtension
    static final RealNewsroom NEWSROOM = new RealNewsroom();

    @Test
    void aWholeConversation(@TempDir Path work) throws Exception {
        Run.tool(
                "/usr/bin/python3",
                "src/test/clients/newsroom_pages.py",
                LocalRouter.launcher().toAbsolutePath(),
                NEWSROOM.testnet().directory(),
                work,
                Path.of("target/screenshots").toAbsolutePath());
    }
}
