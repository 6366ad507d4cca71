package org.hollowmere.chat;

import java.util.Map;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** Where a chat's lines come from and go. One thread reads while another shows. */
public interface Screen {
    /** What every row of a text begins with, after its first. */
    String MARGIN = "    | ";

    /** Null at the end of the input. */
    @Nullable
    String readLine() throws Problem;

    /** It fails rather than lose the text. */
    void show(String text) throws Problem;

    /** The same, with what a program gets in place of the text. */
    default void show(String text, Map<String, ?> event) throws Problem {
        show(text);
    }

    /** Whether its lines are a program's, each of which stands alone, so that a mistake need not end the chat. */
    default boolean speaksJson() {
        return false;
    }

    /** Whether a message stays unread until the program has acknowledged it, and not only until it is in the pipe. */
    default boolean acknowledges() {
        return false;
    }

    /** Makes the lines of a message fit, so that none begins a row without the {@link #MARGIN}. */
    String layOut(String message);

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
