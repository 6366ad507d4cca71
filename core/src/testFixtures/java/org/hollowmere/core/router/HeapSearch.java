package org.hollowmere.core.router;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks all that a router can reach, whether or not it has expired. It does not enter the fixtures. */
final class HeapSearch {
    private record Step(Object object, String path) {}

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Queue<Step> steps = new ArrayDeque<>();

    private HeapSearch() {}

    /** The fields on one way to each object that passes the test. */
    static Set<String> find(Router router, Predicate<Object> wanted) throws IllegalAccessException {
        var search = new HeapSearch();
        var found = new TreeSet<String>();
        search.add(router, "");
        for (Step step; (step = search.steps.poll()) != null; ) {
            if (wanted.test(step.object)) found.add(step.path);
            else search.expand(step.object, step.path);
        }
        return found;
    }

    private void expand(Object object, String path) throws IllegalAccessException {
        if (object instanceof Object[] array) {
            for (Object element : array) add(element, path);
        } else if (!object.getClass().getModule().isNamed()) {
            for (Class<?> kind = object.getClass(); !kind.getModule().isNamed(); kind = kind.getSuperclass()) {
                for (Field field : kind.getDeclaredFields()) {
                    if (Modifier.isStatic(field.getModifiers())
                            || field.getType().isPrimitive()) continue;
                    field.setAccessible(true);
                    add(field.get(object), path + " " + kind.getSimpleName() + "." + field.getName());
                }
            }
        } else if (object instanceof Map<?, ?> map) {
            map.forEach((key, value) -> {
                add(key, path);
                add(value, path);
            });
        } else if (object instanceof Iterable<?> elements) {
            for (Object element : elements) add(element, path);
        }
    }

    private void add(@Nullable Object object, String path) {
        if (object == null || object instanceof Machine || object instanceof VirtualNetwork) return;
        if (seen.add(object)) steps.add(new Step(object, path));
    }
}
