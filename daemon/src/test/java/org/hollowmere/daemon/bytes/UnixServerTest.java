package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.bytes.TcpApp.Ending.CLOSED;

import java.net.UnixDomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.stream.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnixServerTest {
    @RegisterExtension
    final Bench bench = new Bench();

    @Test
    @ExpectedToFail(value = "journal/bugs/unix-server-sees-no-reset.md", withExceptions = AssertionError.class)
    void aBrokenUploadDoesNotEndAsAWholeOneDoes(@TempDir Path folder) throws Exception {
        Path socket = folder.resolve("site");
        Bench.Server server = bench.server(socket, 1);
        ByteDestination site =
                bench.byteDestinations.publish(bench.byteDestinations.newKeys(), new ByteDestination.Listener() {
                    @Override
                    public void onCall(ByteStream call) {
                        Forwarder.forward(call, List.of(UnixDomainSocketAddress.of(socket)), new byte[0], bench.ports);
                    }
                });
        bench.reactor.runUntil(site.destination()::isReady);
        ByteStream upload =
                bench.byteDestinations.throwaway().connect(site.destination().address(), Ports.NONE);
        upload.write("half a file\n".getBytes(StandardCharsets.US_ASCII));
        upload.call();
        TcpApp service = server.accept();
        var _ = service.readLine();

        upload.breakOff(Reason.STREAM_CLOSED);

        assertThat(service.ending()).isNotEqualTo(CLOSED);
    }
}
