package org.hollowmere.web.parity;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;

/**
 * What real hosts answered in one visit. Hosts need SQLite, and so cannot run in a tab. The JVM records, and the tab gets
 * an answer only to the very same request. No virtual time passes during a call.
 */
final class Transcript implements RpcTransport {
    @FunctionalInterface
    interface Hosts {
        byte[] answer(Address host, byte[] request) throws IOException;
    }

    private static final String FAILED = "failed";

    private final String invitation;
    private final Address caller;
    private final long beganAt;
    private final Hosts hosts;
    private final List<String> calls = new ArrayList<>();

    private Transcript(String invitation, Address caller, long beganAt, Hosts hosts) {
        this.invitation = invitation;
        this.caller = caller;
        this.beganAt = beganAt;
        this.hosts = hosts;
    }

    static Transcript recording(String invitation, Address caller, long beganAt, Hosts hosts) {
        return new Transcript(invitation, caller, beganAt, hosts);
    }

    static Transcript parse(String text) throws Malformed {
        var lines = new ArrayList<>(text.lines().toList());
        return new Transcript(
                lines.removeFirst(),
                Address.parse(lines.removeFirst()),
                Long.parseLong(lines.removeFirst()),
                (host, request) -> {
                    String start = digestOf(host, request) + " ";
                    String call = lines.stream()
                            .filter(line -> line.startsWith(start))
                            .findFirst()
                            .orElseThrow(() -> new AssertionError(
                                    "the JVM made no such request, of " + request.length + " bytes"));
                    lines.remove(call);
                    if (call.endsWith(FAILED)) throw new IOException(FAILED);
                    return HexFormat.of().parseHex(call.substring(start.length()));
                });
    }

    String text() {
        return invitation + "\n" + caller.revealText() + "\n" + beganAt + "\n" + String.join("\n", calls);
    }

    String invitation() {
        return invitation;
    }

    long beganAt() {
        return beganAt;
    }

    /** They are sorted, since the two class libraries may go through a hash table of hosts in different orders. */
    List<String> digestsOfRequests() {
        return calls.stream()
                .map(call -> call.substring(0, call.indexOf(' ')))
                .sorted()
                .toList();
    }

    @Override
    public Address address() {
        return caller;
    }

    @Override
    public long now() {
        return Platform.current().wallClock();
    }

    @Override
    public Timeouts timeouts() {
        return Timeouts.DEFAULT;
    }

    @Override
    public Channel connect(Address host) {
        return new Channel() {
            @Override
            public CompletableFuture<byte[]> call(byte[] request) {
                try {
                    byte[] answer = hosts.answer(host, request);
                    calls.add(digestOf(host, request) + " " + HexFormat.of().formatHex(answer));
                    return CompletableFuture.completedFuture(answer);
                } catch (IOException _) {
                    calls.add(digestOf(host, request) + " " + FAILED);
                    return CompletableFuture.failedFuture(new IOException(FAILED));
                }
            }

            @Override
            public long progress() {
                return 0;
            }

            @Override
            public void reset() {}
        };
    }

    private static String digestOf(Address host, byte[] request) {
        return HexFormat.of().formatHex(new SodiumCrypto().hash(host.reveal(), request));
    }
}
