package org.hollowmere.core.time;
public final class TurnKinds {
    public static int kind;
    public static void met(int what) { if (what > kind) kind = what; }
}
