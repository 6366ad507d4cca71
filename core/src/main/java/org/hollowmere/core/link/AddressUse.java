package org.hollowmere.core.link;

/** What the links of one address hold together of their {@link SubnetShare}'s memory. */
final class AddressUse {
    final long key;
    int frameBytes;
    int signalBytes;
    int links;

    AddressUse(long key) {
        this.key = key;
    }
}
