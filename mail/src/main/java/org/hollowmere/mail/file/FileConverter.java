package org.hollowmere.mail.file;

import java.nio.file.Path;
import org.hollowmere.mail.box.Converter;
import org.hollowmere.mail.facts.StorageFailure;

/** Also converts whole files. */
public interface FileConverter extends Converter {
    /** Gives a closed file the store's format, if it has an earlier one. One that is damaged is left as it is. */
    void convertFile(Path file) throws StorageFailure;

    /** As {@link OneCopyStorage#salvage(Path)}, for a file of any format. */
    void salvageFile(Path file) throws StorageFailure;
}
