package org.hollowmere.newsroom.attachment;

/**
 * Looks for the start of an object in the bytes of a PDF that a reader from start to end passes over: comments, strings
 * and streams. A viewer goes wherever a table of offsets says, so it may read one there.
 */
final class HiddenObjects {
    static final String SPACES = "\0\t\n\f\r ";
    private static final int KEYWORD = 'o' << 16 | 'b' << 8 | 'j';

    /** In an object stream no keyword comes before an object. */
    private final boolean inObjectStream;

    /** The last four bytes. */
    private int recent;

    private boolean afterKeyword;

    HiddenObjects(boolean inObjectStream) {
        this.inObjectStream = inObjectStream;
    }

    /** Whether this byte may open a dictionary, or what can lead to one. */
    boolean oneBeginsAt(int next) {
        boolean begins =
                inObjectStream ? next == '<' && (recent & 0xff) == '<' : afterKeyword && "<[%".indexOf(next) >= 0;
        recent = recent << 8 | next;
        afterKeyword = endsWithKeyword() || (afterKeyword && SPACES.indexOf(next) >= 0);
        return begins;
    }

    /** It follows a number, which for Poppler may be a bare sign. Without that condition, compressed data would match too often. */
    private boolean endsWithKeyword() {
        return (recent & 0xffffff) == KEYWORD && (SPACES + "0123456789.+-").indexOf(recent >>> 24) >= 0;
    }
}
