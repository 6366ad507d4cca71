package org.hollowmere.web.jdk.lang;

public record BrowserScopedValue$Carrier(Runnable bind, Runnable unbind) {
    public void run(Runnable work) {
        bind.run();
        try {
            work.run();
        } finally {
            unbind.run();
        }
    }
}
