package org.hollowmere.node.bridge;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.proxy.Socks5ProxyHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Base32;

/** Opens WebSockets to bridges. It never looks up a name. */
final class WebSocketDialler implements Dialler {
    private static final long NO_TIMEOUT_MILLIS = 3_600_000;

    private final EventThread thread;
    private final Crypto crypto;

    WebSocketDialler(EventThread thread, Crypto crypto) {
        this.thread = thread;
        this.crypto = crypto;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future that it was called on.
    public Connection dial(Route route, byte[] hello, Connection.Listener listener) throws IOException {
        var channel = new NioSocketChannel(SocketChannel.open());
        channel.config()
                .setTcpNoDelay(true)
                .setConnectTimeoutMillis(0)
                .setWriteBufferWaterMark(WebSocketEnd.BACKLOG)
                .setAllocator(new UnpooledByteBufAllocator(false));
        var end = new WebSocketEnd(thread, channel);
        end.reportTo(listener);
        ChannelPipeline pipeline = channel.pipeline();
        BridgeCard card = route.card();
        if (route.proxy() != null) pipeline.addLast(handlerFor(route.proxy(), card));
        if (card.hasTls()) pipeline.addLast(tlsFor(card));
        pipeline.addLast(
                new HttpClientCodec(),
                new HttpObjectAggregator(BridgeRecord.MAX_SIZE),
                new WebSocketClientProtocolHandler(upgradeFor(card, hello)),
                new WebSocketFrameAggregator(BridgeRecord.MAX_SIZE),
                end);
        thread.loop().register(channel).addListener(registered -> {
            if (!registered.isSuccess()) end.onError(registered.cause());
            else {
                channel.connect(route.target()).addListener(connected -> {
                    if (!connected.isSuccess()) end.onError(connected.cause());
                });
            }
        });
        return end;
    }

    private WebSocketClientProtocolConfig upgradeFor(BridgeCard card, byte[] hello) {
        return WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri(card.revealUrl(crypto))
                .subprotocol(Base32.encode(hello))
                .maxFramePayloadLength(BridgeRecord.MAX_SIZE)
                .handshakeTimeoutMillis(NO_TIMEOUT_MILLIS)
                .sendCloseFrame(null)
                .handleCloseFrames(false)
                .build();
    }

    private static ProxyHandler handlerFor(Proxy proxy, BridgeCard card) {
        ProxyHandler handler;
        if (!card.transportArguments().isEmpty()) {
            // As Tor's specification of pluggable transports has it.
            handler = new Socks5ProxyHandler(proxy.address(), card.transportArguments(), "\0");
        } else if (proxy.socks()) {
            handler = new Socks5ProxyHandler(proxy.address(), proxy.user(), proxy.password());
        } else if (proxy.user().isEmpty()) {
            handler = new HttpProxyHandler(proxy.address());
        } else {
            handler = new HttpProxyHandler(proxy.address(), proxy.user(), proxy.password());
        }
        handler.setConnectTimeoutMillis(0);
        return handler;
    }

    /**
     * Any certificate will do. TLS is only the cover: the card's key authenticates the bridge and encrypts every record.
     * To check it would shut out exactly those whose employer inspects TLS.
     */
    private SslHandler tlsFor(BridgeCard card) {
        SSLContext tls;
        try {
            // A shared one would resume sessions, whose tickets link the places from which a device has called.
            tls = SSLContext.getInstance("TLS");
            tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has TLS", e);
        }
        SSLEngine engine = tls.createSSLEngine(card.site().getHost(), card.port());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"http/1.1"});
        engine.setSSLParameters(parameters);
        var handler = new SslHandler(engine);
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }
}
