package org.hollowmere.lab.transfer;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.traffic.DataSize;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Reads the sizes on a command line. */
final class SizeArguments {
    private SizeArguments() {}

    static long bytesIn(String size, CommandSpec spec) {
        try {
            long bytes = DataSize.parse(size);
            if (bytes < 1) throw new Malformed("is under one byte");
            return bytes;
        } catch (Malformed e) {
            throw new ParameterException(spec.commandLine(), "'" + size + "' " + e.getMessage());
        }
    }

    static int ofMessage(String size, CommandSpec spec) {
        long bytes = bytesIn(size, spec);
        if (bytes > Message.MAX_DATA) throw new ParameterException(spec.commandLine(), "A message has at most 1MiB");
        return (int) bytes;
    }
}
