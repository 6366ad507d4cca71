package org.hollowmere.core.stream;

/**
 * Which messages go on two routes at once after a recent failure, rather than on a second after a delay. The receiver answers as it was
 * asked, so the policy is the sender's alone.
 */
final class Copies {
    private static final int MAX_PIECES_AT_FIRST_CONTACT = 5;
    private static final int MAX_PIECES_LATER = 0;

    private Copies() {}

    static boolean areWorthIt(boolean firstContact, int piecesInMessage) {
        return piecesInMessage <= (firstContact ? MAX_PIECES_AT_FIRST_CONTACT : MAX_PIECES_LATER);
    }
}
