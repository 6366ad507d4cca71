package org.hollowmere.mail.facts;

/**
 * A message for a reader.
 *
 * @param name as it is shown and acknowledged. It is not its letter's if it is shown alone.
 * @param label that name's stream, as the reader sees it: a string or a number
 * @param followsGap whether the stream's messages before it have expired unread, or are lost
 * @param mayBeKnown whether a reader may have been shown it before
 */
public record Showing(
        StoredLetter letter,
        StoredLetter.Part part,
        MessageName name,
        Object label,
        boolean followsGap,
        boolean mayBeKnown) {}
