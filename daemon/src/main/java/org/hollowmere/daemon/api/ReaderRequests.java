package org.hollowmere.daemon.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.node.store.ReaderList;
import org.hollowmere.node.store.SiteKeys;

/** {@code invite}, {@code revoke} and {@code readers}. Each ends by applying the list on disk to the site, if that is online. */
final class ReaderRequests {
    /** An invitation works once floodfills have a record for it. That is awaited for so long. */
    private static final long PUBLISH_WITHIN_MILLIS = 10_000;

    private static final long CHECK_EVERY_MILLIS = 50;
    private static final int MAX_WAITING = 256;

    private final Services services;
    private int waiting;

    ReaderRequests(Services services) {
        this.services = services;
    }

    void invite(String name, String reader, ApiReply reply) throws Rejection {
        run(name, reply, () -> {
            SiteInvitation made = services.directory().readers(name).invite(reader, false, new SodiumCrypto());
            return List.of(
                    "invitation", made.revealText(), "address", made.site().revealText());
        });
    }

    void revoke(String name, String reader, ApiReply reply) throws Rejection {
        run(name, reply, () -> {
            services.directory().readers(name).revoke(reader);
            return List.of();
        });
    }

    void list(String name, ApiReply reply) throws Rejection {
        run(name, reply, () -> {
            Optional<ReaderList> list = services.directory().readers(name).read();
            return List.of(
                    "private",
                    list.isPresent(),
                    "readers",
                    list.orElse(ReaderList.EMPTY).names());
        });
    }

    private void run(String name, ApiReply reply, Callable<List<?>> job) throws Rejection {
        if (waiting == MAX_WAITING) throw Rejection.of(Reason.NO_CAPACITY);
        waiting++;
        services.disk()
                .run(
                        job,
                        fields -> apply(name, () -> reply.ok(fields.toArray()), reply),
                        failure -> apply(name, () -> reply.reject(Rejection.of(failure)), reply));
    }

    private void apply(String name, Runnable then, ApiReply reply) {
        Consumer<SiteKeys> onRead = keys -> {
            services.loop().destinations().find(keys.seed()).ifPresent(keys::restrict);
            whenPublished(keys.seed(), services.loop().now() + PUBLISH_WITHIN_MILLIS, then);
        };
        services.disk().run(() -> SiteKeys.loadOrShut(services.directory(), name), onRead, failure -> {
            waiting--;
            reply.reject(Rejection.of(failure));
        });
    }

    private void whenPublished(Seed keys, long deadline, Runnable then) {
        boolean awaited = services.loop()
                .destinations()
                .find(keys)
                .filter(Destination::awaitsPublication)
                .isPresent();
        if (awaited && services.loop().now() < deadline) {
            services.loop().after(CHECK_EVERY_MILLIS, () -> whenPublished(keys, deadline, then));
        } else {
            waiting--;
            then.run();
        }
    }
}
