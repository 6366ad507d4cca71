package org.hollowmere.core.tunnel;

/** The controllers that answer congestion reports, for comparing them. */
public enum CongestionControl {
    WINDOWS,
    RATES,
    BOTH;

    public static final CongestionControl CHOSEN = BOTH;
}
