package org.hollowmere.daemon.chat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.hollowmere.client.Event;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.wire.Suite;

/** Messages from three strangers. None may stop the chat, or put a control character on its screen. */
public final class ChatTarget implements Target {
    private final Path folder = Files.createTempDirectory("chat-target");
    private final ChatFile file = ChatFile.open(folder.resolve("chat.db"), InstantSource.system());
    private long seq;

    public ChatTarget() throws IOException {
        file.book.setOwnCard(new Card(
                "", new Seed(new byte[Seed.SIZE]).address(Suite.crypto()).revealText()));
    }

    @Override
    public void run(Input in) throws IOException {
        var message = new Event.Message("in", "sender" + in.below(3), seq++, in.rest(), false);
        file.database.transaction(() -> {
            new Receiver(file).receive(message, null, false);
            for (History.Message unread : file.history.unread(1)) {
                if (new Transcript(file)
                        .describe(unread)
                        .chars()
                        .anyMatch(c -> Character.isISOControl(c) && c != '\n' && c != '\t'))
                    throw new AssertionError("a control character is shown");
                file.history.markReadThrough(unread);
            }
        });
    }

    @Override
    public int inputsPerInstance() {
        return 500;
    }

    @Override
    public void close() throws IOException {
        file.close();
        PrivateFiles.deleteTree(folder);
    }
}
