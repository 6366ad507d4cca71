package org.hollowmere.lab.sim;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Crypto;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the bytes of all that an object can reach, as a router's own JVM would lay them out: with compact headers and
 * four-byte references. It sees inside the JDK's collections only if {@code java.util} has been opened to it.
 */
final class Footprint {
    private static final int HEADER = 8;
    private static final int ARRAY_HEADER = 12;
    private static final int ALIGNMENT = 8;

    private record Shape(int bytes, List<Field> references) {}

    private final Predicate<Class<?>> counts;
    private final Map<Class<?>, Shape> shapes = new HashMap<>();

    /** @param counts false of the classes whose objects are neither counted nor followed */
    Footprint(Predicate<Class<?>> counts) {
        this.counts = counts;
    }

    static boolean seesCollections() {
        return Object.class.getModule().isOpen("java.util", Footprint.class.getModule());
    }

    /** For a router. Through the lab's objects it could reach the whole network. */
    static Footprint ofRouters() {
        return new Footprint(type ->
                !type.getPackageName().startsWith("org.hollowmere.lab") && !Crypto.class.isAssignableFrom(type));
    }

    long bytesOf(Object root) {
        return holders(root).keySet().stream()
                .mapToLong(object -> Math.ceilDiv(ownBytes(object), ALIGNMENT) * ALIGNMENT)
                .sum();
    }

    /** The classes along a shortest chain of references from {@code root} to {@code target}. Empty if there is none. */
    List<String> pathTo(Object target, Object root) {
        IdentityHashMap<Object, @Nullable Object> holders = holders(root);
        if (!holders.containsKey(target)) return List.of();
        var path = new ArrayList<String>();
        for (Object link = target; link != null; link = holders.get(link))
            path.addFirst(link.getClass().getName());
        return path;
    }

    /** All that {@code root} reaches, breadth first, each with the object through which it was found. */
    private IdentityHashMap<Object, @Nullable Object> holders(Object root) {
        IdentityHashMap<Object, @Nullable Object> holders = new IdentityHashMap<>();
        holders.put(root, null);
        for (var waiting = new ArrayDeque<>(List.of(root)); !waiting.isEmpty(); ) {
            Object object = waiting.remove();
            for (Object next : referencesOf(object)) {
                if (next == null || next instanceof Enum || next instanceof Class) continue;
                if (!counts.test(next.getClass()) || holders.containsKey(next)) continue;
                holders.put(next, object);
                waiting.add(next);
            }
        }
        return holders;
    }

    private long ownBytes(Object object) {
        Class<?> type = object.getClass();
        return type.isArray()
                ? ARRAY_HEADER + (long) Array.getLength(object) * width(type.componentType())
                : shape(type).bytes;
    }

    private Object[] referencesOf(Object object) {
        if (object instanceof Object[] elements) return elements;
        List<Field> fields = shape(object.getClass()).references;
        var values = new Object[fields.size()];
        try {
            for (int i = 0; i < values.length; i++) values[i] = fields.get(i).get(object);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("the field was made accessible", e);
        }
        return values;
    }

    private Shape shape(Class<?> type) {
        return shapes.computeIfAbsent(type, Footprint::survey);
    }

    private static Shape survey(Class<?> type) {
        int bytes = HEADER;
        var references = new ArrayList<Field>();
        for (Class<?> level = type; level != null; level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) continue;
                bytes += width(field.getType());
                if (!field.getType().isPrimitive() && field.trySetAccessible()) references.add(field);
            }
        }
        return new Shape(bytes, references);
    }

    private static int width(Class<?> type) {
        if (type == long.class || type == double.class) return 8;
        if (type == short.class || type == char.class) return 2;
        return type == byte.class || type == boolean.class ? 1 : 4;
    }
}
