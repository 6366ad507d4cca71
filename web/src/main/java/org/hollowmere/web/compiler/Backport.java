package org.hollowmere.web.compiler;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** In the page, this static method is a member of another class, in place of any with the same signature. */
@Retention(RetentionPolicy.RUNTIME)
public @interface Backport {
    /** The class that gets it as a static method. Without one, the first parameter is the receiver. */
    Class<?> value() default void.class;

    /** Its name there, if that is another. */
    String name() default "";
}
