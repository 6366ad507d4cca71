package org.hollowmere.web.jdk.util.concurrent;

import java.util.ArrayDeque;

/** Threads switch only where they wait. */
public final class BrowserConcurrentLinkedQueue<E> extends ArrayDeque<E> {}
