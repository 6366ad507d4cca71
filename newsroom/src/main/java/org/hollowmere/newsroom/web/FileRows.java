package org.hollowmere.newsroom.web;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.text.Text;

/** The files of a letter that has arrived, for a template. */
public final class FileRows {
    private FileRows() {}

    public static List<Map<String, Object>> describe(Letter letter) {
        var rows = new ArrayList<Map<String, Object>>();
        for (String name : FileNames.harmless(
                letter.attachments().stream().map(Letter.Attachment::name).toList())) {
            Letter.Attachment file = letter.attachments().get(rows.size());
            rows.add(Json.object(
                    "file",
                    name,
                    "number",
                    rows.size(),
                    "saved_as",
                    FileNames.forSaving(file.name(), rows.size()),
                    "size",
                    Text.size(file.length()),
                    "treatment",
                    file.treatment().mark()));
        }
        rows.sort(Comparator.comparing(row -> String.valueOf(row.get("file")), FileNames::compare));
        return rows;
    }
}
