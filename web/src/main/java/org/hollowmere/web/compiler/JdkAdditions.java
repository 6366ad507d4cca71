package org.hollowmere.web.compiler;

import org.teavm.extension.spi.substitution.SimpleSubstitutionPolicy;
import org.teavm.extension.spi.substitution.SubstitutionSink;

/** Tells TeaVM to look for the JDK's classes in {@link org.hollowmere.web.jdk} too. */
public final class JdkAdditions extends SimpleSubstitutionPolicy {
    @Override
    public void contribute(SubstitutionSink sink) {
        sink.selectClasses(inPackage("java", true))
                .replacePackage("java", "org.hollowmere.web.jdk")
                .simpleNamePrefix("Browser");
    }
}
