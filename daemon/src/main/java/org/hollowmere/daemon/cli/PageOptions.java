package org.hollowmere.daemon.cli;

import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import picocli.CommandLine.Option;

/** For a command that shows pages in a browser. */
final class PageOptions {
    @Option(
            names = "--port",
            paramLabel = "PORT",
            converter = AppOptions.Port.class,
            description = "The page's loopback port (default: any).")
    private int port;

    // Lets the user choose the browser. Off because most want the page to open. Turn it on if the default browser is
    // not trusted, or in a script.
    @Option(names = "--no-browser", description = "Only print the page's address.")
    private boolean noBrowser;

    /** Until Quit is pressed, or Ctrl-C. */
    void serve(LocalSite.Pages pages) throws Problem, InterruptedException {
        var site = new LocalSite(port, pages);
        Runtime.getRuntime().addShutdownHook(new Thread(site::close));
        System.out.println(Text.of("page_address", site.revealUrl()));
        if (!noBrowser) site.openBrowser();
        site.awaitQuit();
    }
}
