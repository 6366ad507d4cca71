package org.hollowmere.store.client;

import org.hollowmere.store.record.Entry;

/**
 * The highest version of a record that a read has met, verified.
 *
 * @param holders how many hosts listed that version in this page. If it is one, the record may not be confirmed.
 */
public record Found(Entry entry, int holders) {}
