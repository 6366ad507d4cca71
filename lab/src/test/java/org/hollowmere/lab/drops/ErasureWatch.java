package org.hollowmere.lab.drops;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.SealedLetters;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;

/**
 * Reads what hosts are asked to store, and tells the model of each message whose letter is erased. A later ack would hide such a loss
 * from the readers.
 */
final class ErasureWatch implements SimNetwork.Observer {
    private final MailModel model;
    private final View view;
    private final MailFormat format;
    private final SealedLetters letters;
    private final Map<RecordId, List<byte[]>> messages = new HashMap<>();
    private final Set<RecordId> erased = new HashSet<>();

    ErasureWatch(MailModel model, Seed keys, Token token, View view) {
        this.model = model;
        this.view = view;
        format = new MailFormat(view.group());
        letters = new SealedLetters(keys, token);
    }

    @Override
    public void onRequest(SimMachine from, byte[] bytes) {
        try {
            if (Request.Envelope.parse(bytes, view).request() instanceof Request.Put put)
                for (byte[] record : put.records()) take(format.verify(record));
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    /** A move that is given up erases its upload, so moved letters are left out. */
    private void take(Entry entry) {
        RecordId id = entry.id();
        if (entry.version() >= DropFormat.DISCARDED) {
            if (!messages.containsKey(id) || !erased.add(id)) return;
            for (byte[] data : messages.get(id))
                model.onErased(model.copy(new String(data, StandardCharsets.US_ASCII).trim()));
        } else if (!messages.containsKey(id) && !DropKey.positionOf(id).isMoved()) {
            messages.put(id, letters.messagesOf(entry));
        }
    }
}
