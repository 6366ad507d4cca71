package org.hollowmere.chat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Ada knows Ben and Cem, and they know her. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ThreePeople {
    final FakeDrops drops = new FakeDrops();
    final Path root;
    final Person ada;
    final Person ben;
    final Person cem;

    ThreePeople(Path root) throws Exception {
        this.root = root;
        ada = person("ada");
        ben = person("ben");
        cem = person("cem");
        ada.adds(ben, cem);
        ben.adds(ada);
        cem.adds(ada);
    }

    @AfterEach
    void stopRouters() throws IOException {
        drops.close();
    }

    final Person person(String name) throws Exception {
        return new Person(root.resolve(name), drops.start(root.resolve(name)));
    }
}
