package org.hollowmere.daemon.config;

import java.util.Objects;

/** This program's version. A package adds the time at which it was made, so no two have the same. */
public final class Version {
    /** The same for every build of the same sources. */
    public static final String RELEASE =
            Objects.requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "(not packaged)");

    public static final String TEXT = RELEASE + System.getProperty("hollowmere.build", "");

    private Version() {}
}
