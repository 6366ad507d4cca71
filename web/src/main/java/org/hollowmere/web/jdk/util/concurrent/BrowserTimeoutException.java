package org.hollowmere.web.jdk.util.concurrent;

public class BrowserTimeoutException extends Exception {}
