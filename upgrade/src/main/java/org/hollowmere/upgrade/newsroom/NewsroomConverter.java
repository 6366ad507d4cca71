package org.hollowmere.upgrade.newsroom;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.newsroom.upgrade.EarlierDesk;
import org.hollowmere.newsroom.upgrade.EarlierFolder;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;

/** Knows every format that a release of the newsroom has stored. */
public final class NewsroomConverter implements Converter {
    @Override
    public SeatKey parseHostKey(String text) throws Malformed {
        return OldHostKey.parseAny(text);
    }

    @Override
    public EarlierHost openHost(Path folder, NewsroomId newsroom) throws IOException {
        return new OldHostFolder(folder, newsroom);
    }

    @Override
    public EarlierFolder readFolder(Path folder, Optional<Path> published) throws Problem {
        return OldFolder.read(folder, published);
    }

    @Override
    public Handover askHosts(RpcTransport network, View seats, long origin, Path saveAs)
            throws Problem, InterruptedIOException {
        return OldHosts.collect(network, seats, origin, saveAs);
    }

    @Override
    public EarlierDesk desk() {
        return new OldDesk();
    }
}
