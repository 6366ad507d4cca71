package org.hollowmere.mail.facts;

/** Its stream is the number in the router's label, which every stream has, and which is the same on every machine. */
public record MessageName(long stream, long seq) {}
