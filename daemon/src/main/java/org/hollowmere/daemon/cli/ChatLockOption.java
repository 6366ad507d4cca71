package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.hollowmere.chat.ChatLock;
import org.hollowmere.client.Client;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whether a chat's file is encrypted, and where its passphrase comes from. */
final class ChatLockOption {
    // Lets a script run the chat with no passphrase, and saves a second at each start. Off because whoever gets the
    // disk
    // can then read everything. Turn it on where the disk is encrypted. See journal/decisions/encrypting-the-chat.md.
    @Option(
            names = "--plain",
            negatable = true,
            description =
                    "Leave the history and contacts unencrypted. It is remembered (default: only on a --testnet, if no passphrase can be asked for).")
    private @Nullable Boolean plain;

    /** For the chat of the router in {@code data}. */
    ChatLock lockAt(Path data) {
        return new ChatLock() {
            @Override
            public String passphrase() throws Problem {
                return Prompts.secret(Prompts.PASSPHRASE, Text.of("passphrase_prompt"))
                        .orElseThrow(() -> Text.problem("chat_locked", Prompts.PASSPHRASE));
            }

            @Override
            public Optional<String> newPassphrase(boolean plainByChoice) throws Problem {
                boolean isGiven = System.getenv(Prompts.PASSPHRASE) != null;
                if (plain != null ? plain : plainByChoice && !isGiven) return Optional.empty();
                Optional<String> answer = Prompts.answer(Prompts.PASSPHRASE, Text.of("chat_passphrase_prompt_new"));
                boolean testnet = isOnTestnet(data);
                if (answer.isEmpty() && plain == null && testnet) {
                    System.err.println(Text.of("chat_plain_on_testnet"));
                    return Optional.empty();
                }
                String passphrase = answer.filter(text -> !text.isBlank())
                        .orElseThrow(() -> Text.problem("chat_needs_passphrase", Prompts.PASSPHRASE));
                Prompts.confirmPassphrase(passphrase, testnet);
                return Optional.of(passphrase);
            }
        };
    }

    /** Only a running router can say so. */
    private static boolean isOnTestnet(Path data) {
        try (Client router = Client.connect(data)) {
            return Boolean.TRUE.equals(router.status().all().get("testnet"));
        } catch (IOException _) {
            return false;
        }
    }
}
