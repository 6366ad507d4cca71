package org.hollowmere.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A reply, or a part of one. Asking for a field that is missing, or as the wrong type, is a programming error. */
public record Fields(Map<String, Object> all) {
    public String text(String name) {
        return get(name).toString();
    }

    public long number(String name) {
        return ((Number) get(name)).longValue();
    }

    /** An absent flag is false. */
    public boolean flag(String name) {
        return all.get(name) instanceof Boolean value && value;
    }

    public Fields object(String name) {
        return of(get(name));
    }

    public List<Fields> objects(String name) {
        return ((List<?>) get(name)).stream().map(Fields::of).toList();
    }

    public List<String> texts(String name) {
        return ((List<?>) get(name)).stream().map(String::valueOf).toList();
    }

    private Object get(String name) {
        return Objects.requireNonNull(all.get(name), name);
    }

    @SuppressWarnings("unchecked") // Json makes no other kind of map.
    private static Fields of(Object object) {
        return new Fields((Map<String, Object>) object);
    }
}
