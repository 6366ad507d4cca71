package org.hollowmere.node.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** What reaches a bridge's port, through Netty's real codecs: requests, headers and WebSocket frames. No input can seal a record. */
public final class BridgeHttpTarget implements Target {
    private static final String HEAD = """
            GET %s HTTP/1.1\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            Sec-WebSocket-Protocol:\s""";

    private final byte[] secret = new byte[Crypto.KEY];
    private final EventThread thread = new EventThread(() -> {});
    private final Bridge bridge;
    private final String path;
    private final String hello;

    public BridgeHttpTarget() throws Malformed {
        Crypto crypto = new SodiumCrypto();
        var random = new SplittableRandom(1);
        UdpPort.Opener noPort = (_, _) -> {
            throw new AssertionError("a session without a sealed record");
        };
        bridge = new Bridge(
                new Bridge.Parts(thread.timers(), crypto, random, Internet.PUBLIC, noPort),
                secret,
                BridgeLimits.of(10_000));
        byte[] key = crypto.agreementPublic(secret);
        path = BridgeCard.pathOf(key, crypto);
        byte[] payload = new Hello(new byte[Hello.TOKEN], new byte[Hello.TOKEN]).toBytes();
        hello = Base32.encode(new NoiseChannel.Dial(crypto, random, key, payload).message());
    }

    @Override
    public void run(Input in) throws Exception {
        int kind = in.below(4);
        String start = switch (kind) {
            case 0 -> "";
            case 1 -> HEAD.formatted(path);
            case 2 -> HEAD.formatted(path) + hello + "\r\nX-Real-IP: ";
            default -> HEAD.formatted(path) + hello + "\r\n\r\n";
        };
        List<byte[]> reads = List.of(start.getBytes(US_ASCII), in.rest(), "\r\n\r\n".getBytes(US_ASCII));
        String answer = thread.loop().submit(() -> answerTo(reads)).get();
        if (kind < 2 && !answer.isEmpty() && !answer.startsWith("HTTP/1.1 404 "))
            throw new AssertionError("a stranger got " + answer);
        if (thread.stopped().isDone()) thread.stopped().join();
    }

    private String answerTo(List<byte[]> reads) {
        var channel = new EmbeddedChannel(new HttpServerCodec(), new UpgradeGate(thread, bridge, path));
        for (byte[] bytes : reads) {
            if (channel.isOpen()) channel.writeInbound(Unpooled.wrappedBuffer(bytes));
        }
        ByteBuf first = channel.readOutbound();
        String answer = first == null ? "" : first.toString(US_ASCII);
        ReferenceCountUtil.release(first);
        channel.finishAndReleaseAll();
        return answer;
    }

    @Override
    public int inputsPerInstance() {
        return 10_000;
    }

    @Override
    public void close() {
        thread.close(bridge::close);
    }
}
