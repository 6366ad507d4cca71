package org.hollowmere.mail.facts;

/** @param stream the number in the router's label for it, which every stream has, and which is the same on every machine */
public record MessageName(long stream, long seq) {}
