package org.hollowmere.mail.box;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;

/** Calls to a storage that go on beside their caller. */
public final class Background {
    @FunctionalInterface
    public interface Call<T> {
        T make() throws StorageFailure;
    }

    private Background() {}

    public static <T> CompletableFuture<T> start(Call<T> call) {
        var result = new CompletableFuture<T>();
        Platform.current().start(() -> {
            try {
                result.complete(call.make());
            } catch (StorageFailure | RuntimeException e) {
                result.completeExceptionally(e);
                if (e instanceof RuntimeException bug) throw bug;
            }
        });
        return result;
    }

    public static <T> T await(CompletableFuture<T> result) throws StorageFailure {
        try {
            return Futures.await(result);
        } catch (IOException e) {
            throw e.getCause() instanceof StorageFailure failure ? failure : StorageFailure.offline();
        }
    }
}
