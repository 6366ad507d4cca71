package org.hollowmere.web.jdk.lang;

/** Only the comparison with the JVM binds one, once on each of its threads. */
public final class BrowserScopedValue<T> {
    @SuppressWarnings("ThreadLocalUsage") // A scoped value is itself kept in a static field.
    private final ThreadLocal<T> bound = new ThreadLocal<>();

    public static <T> BrowserScopedValue<T> newInstance() {
        return new BrowserScopedValue<>();
    }

    public static <T> BrowserScopedValue$Carrier where(BrowserScopedValue<T> key, T value) {
        return new BrowserScopedValue$Carrier(() -> key.bound.set(value), key.bound::remove);
    }

    public T orElse(T other) {
        T value = bound.get();
        return value == null ? other : value;
    }
}
