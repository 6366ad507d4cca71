package org.hollowmere.core.stream;

/**
 * When a message goes on two routes at once, rather than on a second after a delay. The receiver answers as it was
 * asked, so this is the whole policy: raise the second limit to copy always, or zero both never to.
 */
final class Copies {
    private static final int MAX_PIECES_AT_FIRST_CONTACT = 5;
    private static final int MAX_PIECES_LATER = 0;

    private Copies() {}

    static boolean areWorthIt(boolean firstContact, int piecesInMessage) {
        return piecesInMessage <= (firstContact ? MAX_PIECES_AT_FIRST_CONTACT : MAX_PIECES_LATER);
    }
}
