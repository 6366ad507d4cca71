package org.hollowmere.web.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Promises;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;
import org.teavm.jso.core.JSArray;
import org.teavm.jso.typedarrays.Int8Array;

/** The browser's blobs, which may be files, as streams. */
public final class Blobs {
    /** Each read is a round trip to another process of the browser. */
    private static final int SLICE = 1 << 20;

    public static final class Writer extends OutputStream {
        private final JSArray<Int8Array> parts = new JSArray<>();
        private long length;

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int count) {
            parts.push(Int8Array.fromJavaArray(Arrays.copyOfRange(bytes, offset, offset + count)));
            length += count;
        }

        public long length() {
            return length;
        }

        public JSObject toBlob() {
            return join(parts);
        }
    }

    private record Slices(Fields blob) implements Attachment {
        @Override
        public String name() {
            return "";
        }

        @Override
        public long length() {
            return (long) blob.number("size");
        }

        @Override
        public byte[] read(long offset, int count) throws IOException {
            byte[] bytes = Promises.await(slice(blob, (double) offset, count)).bytes("bytes");
            if (bytes.length != count) throw new FileChanged();
            return bytes;
        }
    }

    private Blobs() {}

    /** Anything without a size is empty. */
    public static InputStream read(Fields blob) {
        var slices = new Slices(blob);
        return new BufferedInputStream(slices.stream(), Math.clamp(slices.length(), 1, SLICE));
    }

    @JSBody(params = "parts", script = "return new Blob(parts);")
    private static native JSObject join(JSArray<Int8Array> parts);

    @JSBody(
            params = {"blob", "offset", "count"},
            script =
                    "return blob.slice(offset, offset + count).arrayBuffer().then(function(bytes) { return { bytes: bytes }; });")
    private static native JSObject slice(Fields blob, double offset, int count);
}
