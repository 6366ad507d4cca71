package org.hollowmere.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void java17CanLoadTheLibrary() throws IOException {
        try (var in = Client.class.getResourceAsStream("Client.class")) {
            assertThat(ClassFile.of().parse(in.readAllBytes()).majorVersion()).isEqualTo(ClassFile.JAVA_17_VERSION);
        }
    }
}
