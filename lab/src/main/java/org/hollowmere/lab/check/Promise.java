package org.hollowmere.lab.check;

/**
 * The five promises, under the names that reports give them. Besides those, a network that is large enough forms at all,
 * an address that is called absent is so, and no message to a published address fails for want of its record.
 */
public enum Promise {
    DELIVERY,
    LINKAGE,
    FRESHNESS,
    RESTART,
    ADMISSION,
    FORMATION,
    ABSENCE
}
