package org.hollowmere.store.host;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;
import org.jspecify.annotations.Nullable;

/** Another host, as one copier calls it. Views travel both ways with every call. */
final class Peer implements AutoCloseable {
    /** Once this host's quota is used up, each other host may add this part of it again. So a liar's junk keeps out no other's mail. */
    private static final int EXCESS_SHARE = 4;

    private final Copier.Parts host;
    private final Address address;
    private final HostChannel channel;
    private final AtomicLong excess;
    private volatile @Nullable Standing standing;
    private volatile long heardAt = Platform.current().nanoTime();
    private volatile OptionalLong unansweredSince = OptionalLong.empty();
    private volatile boolean lacksRoom;

    Peer(Copier.Parts host, Address address, AtomicLong excess) {
        this.host = host;
        this.address = address;
        this.excess = excess;
        channel = new HostChannel(host.network(), address, host.seat()::view, host.seat()::learn);
    }

    Address address() {
        return address;
    }

    HostChannel.Call send(Request request) {
        return channel.send(request);
    }

    /** The answer is not waited for. */
    void tell(Request request) {
        var _ = send(request);
    }

    <T extends Response> T ask(Request request, Class<T> type) throws IOException {
        return await(send(request), type);
    }

    <T extends Response> T await(HostChannel.Call call, Class<T> type) throws IOException {
        if (unansweredSince.isEmpty())
            unansweredSince = OptionalLong.of(Platform.current().nanoTime());
        HostChannel.Answer answer = call.await(host.network().timeouts().response());
        unansweredSince = OptionalLong.empty();
        standing = answer.standing();
        heardAt = Platform.current().nanoTime();
        T response = answer.as(type);
        host.seat().onHeard(address, answer.standing());
        return response;
    }

    Optional<Standing> standing() {
        return Optional.ofNullable(standing);
    }

    /** The view of its last answer, if it served then. */
    Optional<View> servesIn() {
        return standing().filter(it -> it.state() == Standing.State.SERVING).map(Standing::view);
    }

    boolean isSameRunAs(Standing earlier) {
        return standing()
                .flatMap(now -> now.view().runOf(address))
                .equals(earlier.view().runOf(address));
    }

    boolean hasSaidFullSince(long nanoTime) {
        return heardAt - nanoTime > 0
                && standing().filter(it -> it.percentFull() == 100).isPresent();
    }

    /** It has been asked, and has not answered in a straggler's time. */
    boolean isOverdue() {
        return unansweredSince.stream()
                .anyMatch(at -> Futures.hasPassed(host.network().timeouts().straggler(), at));
    }

    boolean isSilent() {
        return Futures.hasPassed(host.network().timeouts().response(), heardAt);
    }

    Policy.Admission admission(Entry entry) {
        return admission(entry.isTombstone() || entry.floor().isPresent() ? 0 : entry.size());
    }

    /** Copies ignore the policy's quotas, or a host could not catch up with records that others have confirmed. */
    Policy.Admission admission(long bytes) {
        return holdings -> {
            if (holdings.bytes() + bytes <= host.quota()) excess.set(0);
            else if (bytes > 0 && excess.get() + bytes > host.quota() / EXCESS_SHARE)
                return Optional.of(Refusal.of(Refusal.Reason.QUOTA));
            else excess.addAndGet(bytes);
            return Optional.empty();
        };
    }

    void checkTaken(List<Holding> holdings) throws IOException {
        Refusal refusal = holdings.stream()
                .flatMap(it -> it.refusal().stream())
                .findFirst()
                .orElse(null);
        if (refusal == null) return;
        lacksRoom = refusal.reason() != Refusal.Reason.INVALID;
        throw new HostChannel.Declined(refusal);
    }

    void onCopiedAll() {
        lacksRoom = false;
    }

    boolean lacksRoom() {
        return lacksRoom;
    }

    /** The next call opens a new stream, which may reach another machine with that address. */
    void reset() {
        channel.reset();
    }

    @Override
    public void close() {
        channel.close();
    }
}
