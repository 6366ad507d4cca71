package org.hollowmere.lab.scenario;

import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;

/**
 * One router's messages in order of time, made only as they are needed. A conversation begins only while the plan has
 * the router up, but runs on whatever then happens to it.
 */
public final class SendSchedule {
    public static final long NEVER = Long.MAX_VALUE;

    /** One message of a conversation. */
    public record Entry(Conversation conversation, int index) {
        public long at() {
            return conversation.times()[index];
        }

        public int size() {
            return conversation.sizes()[index];
        }

        public boolean isLast() {
            return index == conversation.length() - 1;
        }
    }

    private final Iterator<Conversation> unbegun;
    private final PriorityQueue<Entry> entries = new PriorityQueue<>(Comparator.comparingLong(Entry::at)
            .thenComparingLong(entry -> entry.conversation().id()));

    SendSchedule(Iterator<Conversation> unbegun) {
        this.unbegun = unbegun;
        queueNextConversation();
    }

    /** For a probe, or a conversation of a burst. */
    public void add(Conversation extra) {
        entries.add(new Entry(extra, 0));
    }

    /** When the next message is due, or {@link #NEVER}. */
    public long nextAt() {
        return entries.isEmpty() ? NEVER : entries.element().at();
    }

    public Entry next() {
        Entry entry = entries.remove();
        if (!entry.isLast()) entries.add(new Entry(entry.conversation(), entry.index() + 1));
        long id = entry.conversation().id();
        boolean isExtra = Conversation.isProbe(id) || Conversation.burstOf(id) != Conversation.NO_BURST;
        if (entry.index() == 0 && !isExtra) queueNextConversation();
        return entry;
    }

    private void queueNextConversation() {
        if (unbegun.hasNext()) entries.add(new Entry(unbegun.next(), 0));
    }
}
