package org.hollowmere.daemon.chat;

import org.hollowmere.node.problem.Problem;
import org.jspecify.annotations.Nullable;

/** Where a chat's lines come from and go. One thread reads while another shows. */
public interface Screen {
    /** Null at the end of the input. */
    @Nullable
    String readLine() throws Problem;

    /** It fails rather than lose the text. */
    void show(String text) throws Problem;

    /** For the person, and not for a program that reads what is shown. */
    default void note(String text) throws Problem {
        show(text);
    }

    /** If not, what arrives stays unread. */
    default boolean showsMail() {
        return true;
    }

    /** The name of whoever is chosen, or empty. */
    default void setPrompt(String name) {}

    /** If not, a mistake ends the chat, since the lines after it were written in ignorance of it. */
    boolean isInteractive();
}
