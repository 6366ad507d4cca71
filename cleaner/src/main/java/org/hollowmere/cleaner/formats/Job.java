package org.hollowmere.cleaner.formats;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What the cleaning process is asked to do. Only a search has an {@code ending}, that of the copy, and {@code names}. */
public record Job(Kind kind, String ending, List<String> names) {
    public static final Job IDENTIFY = new Job(Kind.IDENTIFY, "", List.of());
    public static final Job CLEAN = new Job(Kind.CLEAN, "", List.of());

    public enum Kind {
        IDENTIFY,
        CLEAN,
        SEARCH
    }

    static Job read(DataInputStream in) throws IOException {
        var kind = Kind.valueOf(in.readUTF());
        String ending = in.readUTF();
        var names = new ArrayList<String>();
        for (int left = in.readInt(); left > 0; left--) names.add(in.readUTF());
        return new Job(kind, ending, names);
    }

    public void write(DataOutputStream out) throws IOException {
        out.writeUTF(kind.name());
        out.writeUTF(ending);
        out.writeInt(names.size());
        for (String name : names) out.writeUTF(name);
    }
}
