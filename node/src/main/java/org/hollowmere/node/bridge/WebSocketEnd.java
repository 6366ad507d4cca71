package org.hollowmere.node.bridge;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.proxy.ProxyConnectException;
import io.netty.handler.proxy.ProxyHandler;
import java.io.IOException;
import java.net.SocketException;
import java.nio.channels.UnsupportedAddressTypeException;
import javax.net.ssl.SSLException;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** The last handler of a WebSocket's pipeline, at either end. */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the channel, and that is reported.
final class WebSocketEnd extends SimpleChannelInboundHandler<WebSocketFrame> implements Connection {
    /** What may wait for a socket, beyond the kernel's own buffer. */
    static final WriteBufferWaterMark BACKLOG = new WriteBufferWaterMark(32 << 10, 64 << 10);

    private final EventThread thread;
    private final Channel channel;

    /** Null until the connection is in use, and once it is closed. */
    private @Nullable Listener listener;

    WebSocketEnd(EventThread thread, Channel channel) {
        this.thread = thread;
        this.channel = channel;
    }

    void reportTo(Listener wanted) {
        listener = wanted;
    }

    @Override
    public void send(byte[] message) {
        channel.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)));
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void close() {
        listener = null;
        if (channel.isRegistered()) channel.close();
    }

    @Override
    public void closeAsFull() {
        closeWith(new CloseWebSocketFrame(FULL_STATUS, ""));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        if (frame instanceof PongWebSocketFrame) return;
        if (frame instanceof PingWebSocketFrame) {
            if (isWritable())
                channel.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
            return;
        }
        if (frame instanceof CloseWebSocketFrame last) {
            if (last.statusCode() == FULL_STATUS) thread.execute(() -> fail(FULL));
            closeWith(frame.retainedDuplicate()); // RFC 6455, section 5.5.1.
            return;
        }
        if (!(frame instanceof BinaryWebSocketFrame)) {
            closeWith(new CloseWebSocketFrame(WebSocketCloseStatus.INVALID_MESSAGE_TYPE));
            return;
        }
        byte[] message = ByteBufUtil.getBytes(frame.content());
        thread.run(() -> {
            try {
                if (listener != null) listener.onMessage(message);
            } catch (Malformed _) {
                fail(IMPOSTOR);
            }
        });
    }

    /** Netty's client answers every ping, even if the other end reads nothing. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (channel.bytesBeforeWritable() > 2L * BACKLOG.high()) channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        thread.execute(() -> fail("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        onError(cause);
    }

    /** It is reported in a later task, since the listener's own call may have caused it. */
    void onError(Throwable cause) {
        thread.execute(() -> fail(describe(cause)));
    }

    /** It does not wait for the frame to leave, since the other end may have stopped reading. */
    private void closeWith(WebSocketFrame last) {
        channel.writeAndFlush(last);
        channel.close();
    }

    private void fail(String why) {
        Listener told = listener;
        close();
        if (told != null) told.onClosed(why);
    }

    /** Not by the exception's own message, which names addresses. */
    private String describe(Throwable cause) {
        boolean proxied = channel.pipeline().get(ProxyHandler.class) != null;
        return switch (cause) {
            case ProxyConnectException _ -> "the proxy would not connect to it, or wants another password";
            case WebSocketHandshakeException _, TooLongFrameException _ ->
                "its site answered, but the bridge behind it is off, or something in between forbids WebSockets";
            case SSLException _ -> "no TLS connection could be made";
            case SocketException _ when proxied -> "the proxy cannot be reached";
            case IOException _, UnsupportedAddressTypeException _ -> UNREACHABLE;
            default -> cause.getCause() == null ? "what answered is not a bridge" : describe(cause.getCause());
        };
    }
}
