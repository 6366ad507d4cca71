package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.work.ProofOfWork;

/** What a caller must pay for space on a host, and whether there is any. It is used under the disk's lock. */
final class Prices {
    private static final Duration ARRIVALS_SPAN = Duration.ofHours(1);

    private final long quota;
    private final RateMeter arrivals = new RateMeter(ARRIVALS_SPAN.toMillis());
    private volatile OptionalLong refusedForSpaceAt = OptionalLong.empty();

    Prices(long quota) {
        this.quota = quota;
    }

    /**
     * Empty if it may be stored.
     *
     * @param bytes that must fit the account now
     * @param paid how many times the base effort the proof has
     */
    Optional<Refusal> charge(Holdings holdings, Tag account, long bytes, int paid) throws IOException {
        Usage.Space space = Usage.of(quota, holdings).of(account);
        if (bytes > 0 && !space.fits(bytes)) {
            if (paid > 0) refusedForSpaceAt = OptionalLong.of(Platform.current().nanoTime());
            return Optional.of(Refusal.of(Refusal.Reason.QUOTA));
        }
        long now = TimeUnit.NANOSECONDS.toMillis(Platform.current().nanoTime());
        boolean isFiles = account.equals(Records.FILES);
        int price = isFiles ? space.price() : ProofOfWork.priceUnderLoad(space.price(), arrivals.recentTotal(now));
        if (paid < price) return Optional.of(new Refusal(Refusal.Reason.PRICE, price));
        if (!isFiles) arrivals.add(1, now);
        return Optional.empty();
    }

    /** Whether anything was refused for lack of space in the last minute. Any thread may ask. */
    boolean hasRefusedForSpace() {
        return refusedForSpaceAt.stream().anyMatch(at -> !Futures.hasPassed(Duration.ofMinutes(1), at));
    }
}
