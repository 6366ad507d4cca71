package org.hollowmere.lab.check;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Loads Hollowmere afresh, with some methods of the router rewritten. The shipped code has no switch for faults. */
final class Saboteur extends ClassLoader {
    /** A change to the methods of one name in one class of {@code core}. */
    record Rewrite(String className, String method, MethodTransform transform) {
        static Rewrite body(String className, String method, Consumer<CodeBuilder> code) {
            return new Rewrite(className, method, (builder, element) -> {
                if (element instanceof CodeModel) builder.withCode(code);
                else builder.with(element);
            });
        }

        static Rewrite constant(String className, String method, long from, long to) {
            return new Rewrite(className, method, MethodTransform.transformingCode((builder, element) -> {
                if (element instanceof ConstantInstruction load
                        && load.constantValue().equals(from)) {
                    builder.loadConstant(to);
                } else {
                    builder.with(element);
                }
            }));
        }
    }

    private final List<Rewrite> rewrites;

    Saboteur(List<Rewrite> rewrites) {
        super(Saboteur.class.getClassLoader());
        this.rewrites = rewrites;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("org.hollowmere.")) return super.loadClass(name, resolve);
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (file == null) throw new ClassNotFoundException(name);
            byte[] bytes = file.readAllBytes();
            for (Rewrite rewrite : rewrites) {
                if (name.equals("org.hollowmere.core." + rewrite.className)) bytes = apply(rewrite, bytes);
            }
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static byte[] apply(Rewrite rewrite, byte[] bytes) {
        ClassModel model = ClassFile.of().parse(bytes);
        Predicate<MethodModel> target = method -> method.methodName().equalsString(rewrite.method);
        if (model.methods().stream().noneMatch(target)) {
            throw new IllegalStateException(rewrite.className + " no longer has " + rewrite.method);
        }
        return ClassFile.of().transformClass(model, ClassTransform.transformingMethods(target, rewrite.transform));
    }
}
