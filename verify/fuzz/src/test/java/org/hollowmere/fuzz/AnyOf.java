package org.hollowmere.fuzz;

import java.lang.reflect.Proxy;
import org.hollowmere.store.platform.Platform;

/** Several small targets as one, since each must be in the package of its parsers. Behind them all is {@link ClearCrypto}. */
final class AnyOf implements Target {
    private static final Platform REAL = Platform.current();
    private static final Platform CLEAR = (Platform) Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) ->
                    method.getName().equals("crypto") ? new ClearCrypto() : method.invoke(REAL, arguments));

    private final Target[] targets;

    AnyOf(Target... targets) {
        this.targets = targets;
    }

    @Override
    public void run(Input in) throws Exception {
        var _ = ScopedValue.where(Platform.SIMULATED, CLEAR).call(() -> {
            in.oneOf(targets).run(in);
            return true;
        });
    }
}
