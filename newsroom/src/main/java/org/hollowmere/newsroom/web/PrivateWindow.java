package org.hollowmere.newsroom.web;

import java.io.IOException;
import java.util.List;
import org.hollowmere.node.system.OperatingSystem;

/** Opens an address in a browser's private window, and never in an ordinary one, whose history would keep the visit. */
final class PrivateWindow {
    private PrivateWindow() {}

    /** Does nothing if none of the known browsers is installed. */
    static void open(String url) {
        for (List<String> browser : OperatingSystem.current().privateBrowsers(System.getenv())) {
            try {
                new ProcessBuilder(browser.getFirst(), browser.getLast(), url)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start();
                return;
            } catch (IOException _) {
                // It is not installed.
            }
        }
    }
}
