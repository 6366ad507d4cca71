package org.hollowmere.web.jdk.util.concurrent;

public interface BrowserCompletionStage<T> {}
