package org.hollowmere.daemon.socks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.daemon.bytes.ByteStream;
import org.hollowmere.daemon.bytes.HostName;
import org.hollowmere.daemon.bytes.LocalSocket;
import org.hollowmere.daemon.bytes.Ports;
import org.hollowmere.daemon.bytes.Splice;
import org.hollowmere.daemon.config.NameFile;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** One client's handshake (RFC 1928 and RFC 1929), until its socket is spliced to a byte stream. */
final class SocksHandshake implements LocalSocket.Handler {
    private static final int LONGEST_STEP = 513;
    private static final byte VERSION = 5;
    private static final byte NO_LOGIN = 0;
    private static final byte LOGIN = 2;
    private static final byte NO_METHOD = (byte) 0xff;
    private static final byte LOGIN_VERSION = 1;
    private static final int CONNECT = 1;
    private static final int DOMAIN_NAME = 3;

    private enum Step {
        GREETING,
        LOGIN,
        REQUEST,
        DONE
    }

    private final LocalSocket socket;
    private final ClientDestinations clientDestinations;
    private final ShortNames names;
    private final Reactor reactor;
    private Step step = Step.GREETING;
    private boolean closed;
    private byte[] login = {};
    private @Nullable SiteInvitation invitation;

    SocksHandshake(LocalSocket socket, ClientDestinations clientDestinations, ShortNames names, Reactor reactor) {
        this.socket = socket;
        this.clientDestinations = clientDestinations;
        this.names = names;
        this.reactor = reactor;
    }

    /** The answer to any greeting, for a client that may not use the proxy. */
    static byte[] refusal() {
        return new byte[] {VERSION, NO_METHOD};
    }

    @Override
    public void onReady() throws IOException {
        try {
            while (step != Step.DONE) {
                byte[] input = socket.peek(LONGEST_STEP);
                switch (step) {
                    case GREETING -> greet(input);
                    case LOGIN -> logIn(input);
                    case REQUEST -> request(input);
                    case DONE -> {}
                }
            }
        } catch (Malformed _) {
            if (socket.hasInputEnded()) socket.close(); // Otherwise the rest of this step is still to come.
        }
    }

    @Override
    public void onClosed() {
        closed = true;
        step = Step.DONE;
    }

    private void greet(byte[] input) throws Malformed {
        var in = new WireReader(input);
        byte method = NO_METHOD;
        if (in.u8() == VERSION) {
            // A login is preferred, because a client that offers one wants the isolation that it brings.
            for (byte offered : in.bytes(in.u8())) {
                if (offered == LOGIN || (offered == NO_LOGIN && method != LOGIN)) method = offered;
            }
        }
        socket.skip(input.length - in.remaining());
        byte[] choice = {VERSION, method};
        step = method == LOGIN ? Step.LOGIN : Step.REQUEST;
        if (method == NO_METHOD) socket.closeWith(choice);
        else socket.send(choice);
    }

    /** Any name and password are accepted: they isolate clients from each other. A password may be an invitation. */
    private void logIn(byte[] input) throws Malformed {
        var in = new WireReader(input);
        if (in.u8() != LOGIN_VERSION) {
            socket.closeWith(new byte[] {LOGIN_VERSION, 1});
            return;
        }
        in.skip(in.u8());
        var password = new String(in.bytes(in.u8()), StandardCharsets.US_ASCII);
        try {
            if (SiteInvitation.isMeant(password))
                invitation = SiteInvitation.parseAuthentic(password, new SodiumCrypto());
        } catch (Malformed _) {
            socket.closeWith(new byte[] {LOGIN_VERSION, 1});
            return;
        }
        login = Arrays.copyOf(input, input.length - in.remaining());
        socket.skip(login.length);
        socket.send(new byte[] {LOGIN_VERSION, 0});
        step = Step.REQUEST;
    }

    private void request(byte[] input) throws Malformed {
        var in = new WireReader(input);
        int version = in.u8();
        int command = in.u8();
        in.skip(1);
        int addressType = in.u8();
        if (version != VERSION) {
            fail(SocksReply.GENERAL_FAILURE);
        } else if (command != CONNECT) {
            fail(SocksReply.COMMAND_NOT_SUPPORTED);
        } else if (addressType != DOMAIN_NAME) {
            fail(SocksReply.ADDRESS_TYPE_NOT_SUPPORTED);
        } else {
            var name = new String(in.bytes(in.u8()), StandardCharsets.US_ASCII);
            int port = in.u16();
            socket.skip(input.length - in.remaining());
            step = Step.DONE;
            socket.watchInput(false);
            if (NameFile.isName(name) && mayUseShortNames()) visitByShortName(name, port);
            else visit(name, port);
        }
    }

    /**
     * A page that could try short names would learn which its visitor has. Browsers do not log in, except under {@code
     * browse} with an invitation.
     */
    private boolean mayUseShortNames() {
        return login.length > 0 && invitation == null;
    }

    private void visitByShortName(String name, int port) {
        names.find(name, address -> {
            if (!closed) visit(address.orElse(name), port);
        });
    }

    private void visit(String text, int port) {
        if (!HostName.isInside(text) && !text.startsWith(DropAddress.PREFIX)) {
            fail(SocksReply.NOT_ALLOWED);
            return;
        }
        try {
            HostName name = HostName.parse(text);
            // Or another site's page could test whether its visitor is invited, and act under that reader's name.
            if (invitation != null && !name.id().equals(invitation.site())) {
                fail(SocksReply.NOT_ALLOWED);
                return;
            }
            Visitor visitor = clientDestinations.visiting(name.id(), login);
            if (invitation != null) visitor.byteDestination.destination().useInvitation(invitation);
            name.find(visitor.byteDestination, address -> call(visitor, address, port), reason -> fail(reason, port));
        } catch (Malformed _) {
            fail(Reason.BAD_ADDRESS, port);
        } catch (Refused refused) {
            fail(refused.reason(), port);
        }
    }

    /**
     * A client sends nothing before the reply, so waiting for the site to accept costs a round trip. That is spent only on
     * a port that may well be closed, and where the reply's code is the only way to say so (Tor's optimistic data).
     */
    private void call(Visitor visitor, Address site, int port) {
        byte[] succeeded = SocksReply.SUCCEEDED.toBytes();
        try {
            ByteStream stream = visitor.byteDestination.connect(site, new Ports(0, port));
            if (port == ErrorPage.HTTP_PORT) {
                socket.send(succeeded);
                Splice.call(socket, stream, new Splice.Replies(new byte[0], ErrorPage::of), reactor);
                return;
            }
            var replies = new Splice.Replies(
                    succeeded,
                    reason -> SocksReply.of(reason).toBytes(),
                    accepted -> visitor.onOutcome(port, accepted));
            Splice splice = Splice.call(socket, stream, replies, reactor);
            if (visitor.wasOpen(port)) visitor.byteDestination.whenFound(site, splice::replyNow);
        } catch (Refused refused) {
            fail(refused.reason(), port);
        }
    }

    private void fail(Reason reason, int port) {
        if (port == ErrorPage.HTTP_PORT) {
            socket.send(SocksReply.SUCCEEDED.toBytes());
            socket.closeWith(ErrorPage.of(reason));
        } else {
            fail(SocksReply.of(reason));
        }
    }

    private void fail(SocksReply reply) {
        socket.closeWith(reply.toBytes());
    }
}
