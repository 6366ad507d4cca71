package org.hollowmere.core.time;
public final class X { public static final InheritableThreadLocal<String> F = new InheritableThreadLocal<>() { protected String initialValue() { return System.getProperty("x", ""); } };
 public static boolean on(char c) { return F.get().indexOf(c) >= 0; } }
