package org.hollowmere.cleaner.formats;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.text.Text;

/**
 * What the cleaning process answers. The bytes of each copy follow it. Both ends are one program, so it has no version.
 *
 * @param outcome what will happen to the file, or why it is held back
 * @param ending the original's
 * @param copies none; or the cleaned copy; or for an archive, that and one whose members keep their names
 */
public record Report(Verdict verdict, String outcome, String ending, List<Finding> findings, List<Listed> copies) {
    static final int MAX_FINDINGS = 500;

    public record Listed(String ending, long length) {}

    /** For a file of which no more is known. */
    public static Report of(Verdict verdict, Format format) {
        return new Report(verdict, verdict.describe(), format.ending(), List.of(), List.of());
    }

    /** The same file, once it is known to have names that were removed from another. */
    public Report withNamesOfOthers(List<String> names) {
        String found = Text.of("hidden_names_of_others", Examples.quoted(names));
        String said = verdict.isHeldBack()
                ? outcome + " " + found
                : outcome.replace(verdict.describe(), Verdict.NAME_REMAINS.describe() + " " + found);
        return new Report(Verdict.NAME_REMAINS, said, ending, findings, copies);
    }

    public static Report read(DataInputStream in) throws IOException {
        var verdict = Verdict.valueOf(in.readUTF());
        String outcome = in.readUTF();
        String ending = in.readUTF();
        var findings = new ArrayList<Finding>();
        for (int left = in.readUnsignedShort(); left > 0; left--) {
            findings.add(new Finding(Finding.Kind.valueOf(in.readUTF()), in.readUTF(), in.readUTF()));
        }
        var copies = new ArrayList<Listed>();
        for (int left = in.readUnsignedByte(); left > 0; left--) copies.add(new Listed(in.readUTF(), in.readLong()));
        return new Report(verdict, outcome, ending, findings, copies);
    }

    void write(DataOutputStream out) throws IOException {
        out.writeUTF(verdict.name());
        out.writeUTF(outcome);
        out.writeUTF(ending);
        out.writeShort(findings.size());
        for (Finding finding : findings) {
            out.writeUTF(finding.kind().name());
            out.writeUTF(finding.field());
            out.writeUTF(finding.value());
        }
        out.writeByte(copies.size());
        for (Listed copy : copies) {
            out.writeUTF(copy.ending);
            out.writeLong(copy.length);
        }
    }
}
