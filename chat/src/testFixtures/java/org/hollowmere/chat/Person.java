package org.hollowmere.chat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** Someone who runs the chat now and then, on a router of {@link FakeDrops}. */
record Person(Path data, String card, ChatLock lock) {
    Person(Path data, String card) {
        this(data, card, ChatLock.PLAIN);
    }

    /** The same person, who gives a passphrase. */
    Person with(String passphrase) {
        return new Person(data, card, new ChatLock() {
            @Override
            public String passphrase() {
                return passphrase;
            }

            @Override
            public Optional<String> newPassphrase(boolean plainByChoice) {
                return Optional.of(passphrase);
            }
        });
    }

    String name() {
        return data.getFileName().toString();
    }

    Path file() throws Problem {
        return new Chat.Account(data, "chat", null, lock).file();
    }

    /** Runs it as a script, and returns all that it showed. */
    String types(String... lines) throws Problem {
        return awaits(0, lines);
    }

    /** The same, but it ends only once so many new messages have been shown. */
    String awaits(int count, String... lines) throws Problem {
        return runs(new Chat.Errand(null, null, count, false), lines);
    }

    String runs(Chat.Errand errand, String... lines) throws Problem {
        var screen = new FakeScreen(false);
        screen.type(lines);
        screen.type(FakeScreen.END);
        runs(errand, screen);
        return String.join("\n", screen.shown);
    }

    void runs(Chat.Errand errand, Screen screen) throws Problem {
        Chat.run(new Chat.Account(data, "chat", null, lock), errand, screen, LocalFile::of);
    }

    void adds(Person... others) throws Problem {
        for (Person other : others) types("/add " + other.name() + " " + other.card);
    }

    /** Runs it as on a terminal, and quits once it has shown {@code awaited}. */
    String typesUntil(String awaited, String... lines) throws Problem {
        var screen = new FakeScreen(true) {
            @Override
            public void show(String text) throws Problem {
                super.show(text);
                if (text.contains(awaited)) type(END);
            }
        };
        screen.type(lines);
        runs(new Chat.Errand(null, null, 0, false), screen);
        return String.join("\n", screen.shown);
    }

    static class FakeScreen implements Screen {
        static final String END = "\4";

        final List<String> shown = new CopyOnWriteArrayList<>();
        private final BlockingQueue<String> input = new LinkedBlockingQueue<>();
        private final boolean interactive;

        FakeScreen(boolean interactive) {
            this.interactive = interactive;
        }

        void type(String... lines) {
            input.addAll(List.of(lines));
        }

        @Override
        public @Nullable String readLine() {
            try {
                String line = input.take();
                return line.equals(END) ? null : line;
            } catch (InterruptedException _) {
                return null;
            }
        }

        @Override
        public void show(String text) throws Problem {
            shown.add(text.replaceFirst("] \\d{4}-\\S+ \\S+", "]"));
        }

        @Override
        public String layOut(String message) {
            return message;
        }

        @Override
        public boolean isInteractive() {
            return interactive;
        }
    }
}
