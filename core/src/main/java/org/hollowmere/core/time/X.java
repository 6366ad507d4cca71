package org.hollowmere.core.time;
public final class X {
    static final java.util.Set<String> ON = java.util.Set.of(System.getProperty("x", "").split(","));
    public static final boolean sweep = ON.contains("sweep"), back = ON.contains("back"), echo = ON.contains("echo"), loop = ON.contains("loop"),
      gossip = ON.contains("gossip"), repl = ON.contains("repl"), own = ON.contains("own"), quart = ON.contains("quart"), quiet = ON.contains("quiet"),
      nocopy = ON.contains("nocopy"), twin1 = ON.contains("twin1"), all1 = ON.contains("all1"), out1 = ON.contains("out1"), early = ON.contains("early"), dead = ON.contains("dead"),
      a = ON.contains("a"), b = ON.contains("b"), c = ON.contains("c"), d = ON.contains("d");
}
