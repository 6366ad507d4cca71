package org.hollowmere.lab.check;

/** The five promises, under the names that reports give them. */
public enum Promise {
    DELIVERY,
    LINKAGE,
    FRESHNESS,
    RESTART,
    ADMISSION
}
