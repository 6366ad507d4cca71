package org.hollowmere.lab.newsroom;

import java.util.Arrays;
import java.util.List;
import org.hollowmere.attachment.Attachment;

record InMemoryFile(byte[] bytes) implements Attachment {
    /** A letter's one file, or none. */
    static List<Attachment> of(Mail mail) {
        return mail.file.length == 0 ? List.of() : List.of(new InMemoryFile(mail.file));
    }

    @Override
    public String name() {
        return "file";
    }

    @Override
    public long length() {
        return bytes.length;
    }

    @Override
    public byte[] read(long offset, int length) {
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }
}
