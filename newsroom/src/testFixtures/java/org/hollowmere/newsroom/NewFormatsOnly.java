package org.hollowmere.newsroom;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.newsroom.upgrade.EarlierDesk;
import org.hollowmere.newsroom.upgrade.EarlierFolder;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;

/** For folders that this release has made. */
final class NewFormatsOnly implements Converter {
    @Override
    public SeatKey parseHostKey(String text) throws Malformed {
        return SeatKey.parse(text);
    }

    @Override
    public EarlierHost openHost(Path folder, NewsroomId newsroom) throws IOException {
        return new EarlierHost() {
            @Override
            public void importMail(Importer importer) {}

            @Override
            public Optional<byte[]> answer(byte[] request, boolean hasRoster) {
                return Optional.empty();
            }
        };
    }

    @Override
    public EarlierFolder readFolder(Path folder, Optional<Path> published) throws Problem {
        throw new UnsupportedOperationException();
    }

    @Override
    public Handover askHosts(RpcTransport network, View seats, long origin, Path saveAs)
            throws Problem, InterruptedIOException {
        throw new UnsupportedOperationException();
    }

    @Override
    public EarlierDesk desk() {
        throw new UnsupportedOperationException();
    }
}
