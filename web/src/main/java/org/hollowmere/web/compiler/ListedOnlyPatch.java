package org.hollowmere.web.compiler;

import java.util.Set;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.MethodHolder;
import org.teavm.model.emit.ProgramEmitter;

/**
 * Leaves out the classes that only a listed or a sleeping router makes, and so all that only they use. A tab's router is
 * neither, and takes no builds since it has dialled all its links, but the compiler cannot tell.
 */
public final class ListedOnlyPatch implements ClassHolderTransformer {
    private static final Set<String> LISTED_ONLY = Set.of(
            "org.hollowmere.core.netdb.floodfill.Floodfill",
            "org.hollowmere.core.netdb.membership.gossip.NetworkFileGossip",
            "org.hollowmere.core.router.RelayAssembly",
            "org.hollowmere.core.router.SleepingRouter",
            "org.hollowmere.core.tunnel.relay.EndpointHop",
            "org.hollowmere.core.tunnel.relay.GatewayHop",
            "org.hollowmere.core.tunnel.relay.MiddleHop");

    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (!LISTED_ONLY.contains(type.getName())) return;
        for (MethodHolder method : type.getMethods()) {
            if (method.getProgram() != null)
                ProgramEmitter.create(method, context.getHierarchy())
                        .construct(AssertionError.class)
                        .raise();
        }
    }
}
