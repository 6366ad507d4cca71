package org.hollowmere.chat;

import java.util.Optional;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Gives the passphrase of a chat's file. */
public interface ChatLock {
    /** Leaves a file unencrypted, and cannot open any other. */
    ChatLock PLAIN = new ChatLock() {
        @Override
        public String passphrase() throws Problem {
            throw Text.problem("wrong_passphrase");
        }

        @Override
        public Optional<String> newPassphrase(boolean plainByChoice) {
            return Optional.empty();
        }
    };

    /** For a file that is encrypted. */
    String passphrase() throws Problem;

    /**
     * For a file that is new, or not encrypted. Empty leaves it so, and the file remembers that.
     *
     * @param plainByChoice whether that has been the answer before
     */
    Optional<String> newPassphrase(boolean plainByChoice) throws Problem;
}
