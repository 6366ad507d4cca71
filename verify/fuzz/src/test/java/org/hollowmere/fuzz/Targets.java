package org.hollowmere.fuzz;

import java.util.Locale;
import java.util.concurrent.Callable;
import org.hollowmere.chat.ChatTarget;
import org.hollowmere.cleaner.formats.AttachmentTarget;
import org.hollowmere.cleaner.formats.CleanerTarget;
import org.hollowmere.core.garlic.GarlicTarget;
import org.hollowmere.core.link.LinkSequenceTarget;
import org.hollowmere.core.link.LinkTarget;
import org.hollowmere.core.link.NetworkTarget;
import org.hollowmere.core.link.UdpTarget;
import org.hollowmere.core.netdb.record.ReadersTarget;
import org.hollowmere.core.netdb.record.RecordTarget;
import org.hollowmere.core.netdb.record.RenewalTarget;
import org.hollowmere.core.netdb.record.RouterInfoTarget;
import org.hollowmere.core.networkfile.NetworkFileTarget;
import org.hollowmere.core.router.SavedPeersTarget;
import org.hollowmere.core.stream.PlaceTarget;
import org.hollowmere.core.stream.StreamTarget;
import org.hollowmere.core.tunnel.cell.BuildTarget;
import org.hollowmere.core.tunnel.relay.FrameTarget;
import org.hollowmere.daemon.ApiTarget;
import org.hollowmere.daemon.browse.LoginProxyTarget;
import org.hollowmere.daemon.bytes.AddressTarget;
import org.hollowmere.daemon.bytes.ByteStreamTarget;
import org.hollowmere.daemon.sam.SamTarget;
import org.hollowmere.daemon.serve.ServiceTarget;
import org.hollowmere.daemon.share.ShareTarget;
import org.hollowmere.daemon.socks.SocksTarget;
import org.hollowmere.daemon.traffic.TrafficTarget;
import org.hollowmere.mail.box.MailRecordTarget;
import org.hollowmere.mail.drop.DropTarget;
import org.hollowmere.mail.file.MailFileTarget;
import org.hollowmere.mail.hosts.HostedMailTarget;
import org.hollowmere.newsroom.NewsroomTarget;
import org.hollowmere.newsroom.format.SignedRecordTarget;
import org.hollowmere.newsroom.journalist.LetterCostTarget;
import org.hollowmere.node.bridge.BridgeFileTarget;
import org.hollowmere.node.bridge.BridgeHttpTarget;
import org.hollowmere.node.bridge.BridgeTarget;
import org.hollowmere.store.disk.StoreTarget;
import org.hollowmere.upgrade.newsroom.OldFormatTarget;

/** Every target. Its corpus is in {@code fuzz/corpus}, under its name. */
@SuppressWarnings("ImmutableEnumChecker") // A constructor has no state.
enum Targets {
    ADDRESSES(AddressTarget::new),
    API(ApiTarget::new),
    ATTACHMENTS(AttachmentTarget::new),
    BRIDGE(BridgeTarget::new),
    BRIDGE_FILES(BridgeFileTarget::new),
    BRIDGE_HTTP(BridgeHttpTarget::new),
    BUILDS(BuildTarget::new),
    BYTE_STREAMS(ByteStreamTarget::new),
    CARDS(RouterInfoTarget::new),
    CHAT(ChatTarget::new),
    CLEANERS(CleanerTarget::new),
    FRAMES(FrameTarget::new),
    GARLIC(GarlicTarget::new),
    LETTER_COST(LetterCostTarget::new),
    LINK(LinkTarget::new),
    LINK_SEQUENCES(LinkSequenceTarget::new),
    LOCAL_FILES(() -> new AnyOf(new MailFileTarget(), new TrafficTarget(), new ServiceTarget())),
    LOGIN_PROXY(LoginProxyTarget::new),
    MAIL_RECORDS(MailRecordTarget::new),
    DROPS(DropTarget::new),
    NETWORK(NetworkTarget::new),
    NETWORK_FILE(NetworkFileTarget::new),
    NEWSROOM(NewsroomTarget::new),
    OLD_FORMATS(() -> new AnyOf(new OldFormatTarget())),
    PLACES(PlaceTarget::new),
    READERS(ReadersTarget::new),
    RECORDS(RecordTarget::new),
    SAM(SamTarget::new),
    SAVED_PEERS(SavedPeersTarget::new),
    SHARES(ShareTarget::new),
    SIGNED_RECORDS(() -> new AnyOf(new SignedRecordTarget(), new HostedMailTarget(), new RenewalTarget())),
    SOCKS(SocksTarget::new),
    STORE(() -> new AnyOf(new StoreTarget())),
    STREAMS(StreamTarget::new),
    UDP(UdpTarget::new);

    final Callable<Target> maker;

    Targets(Callable<Target> maker) {
        this.maker = maker;
    }

    String fileName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
