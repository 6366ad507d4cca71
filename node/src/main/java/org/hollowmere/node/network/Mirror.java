package org.hollowmere.node.network;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.store.SmallFiles;

/** A web address at which a network file is kept. It needs no trust, but it sees the IP address of whoever asks. */
public record Mirror(URI address) {
    /** For the whole answer, or a mirror could hold a program for ever with a byte now and then. */
    static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** The error's message is fit to show people. */
    public static Mirror parse(String text) throws Malformed {
        try {
            var address = new URI(new URI(text).toASCIIString());
            boolean isWeb = List.of("https", "http").contains(String.valueOf(address.getScheme()));
            if (isWeb && address.getHost() != null && address.getUserInfo() == null && address.getPort() <= 0xffff)
                return new Mirror(address);
        } catch (URISyntaxException _) {
            // Reported below, like any other address that will not do.
        }
        throw new Malformed("a mirror is written like https://example.org/network");
    }

    public String host() {
        return address.getHost();
    }

    /** The text that it has, unverified. */
    byte[] fetch(Duration timeout) throws IOException {
        var connection = (HttpURLConnection) address.toURL().openConnection();
        // The user has agreed to this site, and to no other.
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) timeout.toMillis());
        connection.setReadTimeout((int) timeout.toMillis());
        // The default names the release of Java, and so of the package.
        connection.setRequestProperty("User-Agent", "Mozilla/5.0");
        connection.setRequestProperty("Accept", "*/*");
        connection.setRequestProperty("Connection", "close");
        var download = new FutureTask<>(() -> read(connection));
        Thread reader = Thread.startVirtualThread(download);
        try {
            return download.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownHostException) throw new IOException("its name cannot be looked up", e);
            throw e.getCause() instanceof IOException cause ? cause : new IOException("its answer is not HTTP", e);
        } catch (TimeoutException e) {
            throw new IOException("it did not answer within " + timeout.toSeconds() + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the program is stopping", e);
        } finally {
            reader.interrupt(); // That closes a virtual thread's socket.
        }
    }

    private static byte[] read(HttpURLConnection connection) throws IOException {
        try {
            int status = connection.getResponseCode();
            if (status != HttpURLConnection.HTTP_OK) throw new IOException("it answered with HTTP status " + status);
            try (InputStream in = connection.getInputStream()) {
                return SmallFiles.read(in, NetworkFile.MAX_TEXT_BYTES);
            }
        } finally {
            connection.disconnect();
        }
    }
}
