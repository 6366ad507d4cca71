package org.hollowmere.daemon.config;

import java.util.Objects;

/** This program's version. A package adds the time at which it was made, so no two have the same. */
public final class Version {
    public static final String TEXT =
            Objects.requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "(not packaged)")
                    + System.getProperty("hollowmere.build", "");

    private Version() {}
}
