package org.hollowmere.lab.report;

import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** Quotients as reports give them: to four digits, and null where there is none. */
final class Ratio {
    private static final MathContext DIGITS = new MathContext(4);

    private Ratio() {}

    static @Nullable Double of(@Nullable Number above, @Nullable Number below) {
        if (above == null || below == null || below.doubleValue() == 0) return null;
        return BigDecimal.valueOf(above.doubleValue() / below.doubleValue())
                .round(DIGITS)
                .doubleValue();
    }
}
