package org.hollowmere.web.compiler;

import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.instructions.PutFieldInstruction;

/**
 * When TeaVM hands a monitor to one waiting thread, it sets its queue to null, and the others never run again. This takes
 * that assignment out. A {@link Backport} cannot, since the queue is private.
 */
final class MonitorPatch implements ClassHolderTransformer {
    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (!type.getName().equals("java.lang.Object")) return;
        for (MethodHolder method : type.getMethods()) {
            if (method.getName().equals("waitForOtherThreads") && keepQueue(method)) return;
        }
        throw new IllegalStateException(
                "TeaVM's monitors have changed. Delete this class if web/check passes without it");
    }

    private static boolean keepQueue(MethodHolder method) {
        for (BasicBlock block : method.getProgram().getBasicBlocks()) {
            for (Instruction instruction : block) {
                if (instruction instanceof PutFieldInstruction put
                        && put.getField().getFieldName().equals("enteringThreads")) {
                    put.delete();
                    return true;
                }
            }
        }
        return false;
    }
}
