package org.hollowmere.mail;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/** Takes all that a mailbox shows it, and acknowledges nothing. */
public class FakeReader implements Reader {
    final BlockingQueue<StoredMessage> shown = new LinkedBlockingQueue<>();

    @Override
    public boolean wantsMessages() {
        return true;
    }

    @Override
    public boolean onStoredMessage(StoredMessage stored, boolean again, Runnable putBack) {
        return shown.add(stored);
    }

    @Override
    public @Nullable Object labelOf(Stream stream) {
        return null;
    }

    @Override
    public void onStopped(StorageFailure why) {}

    @Override
    public void onReady() {}

    @Override
    public void onPublished(long version) {}

    @Override
    public void onDelivered(Stream stream, long seq) {}

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {}

    @Override
    public void onRoom(Stream stream) {}

    @Override
    public void onClosed(Stream stream, Reason reason) {}
}
