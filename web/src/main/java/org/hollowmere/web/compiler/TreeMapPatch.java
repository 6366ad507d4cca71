package org.hollowmere.web.compiler;

import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodReference;
import org.teavm.model.Program;
import org.teavm.model.ValueType;
import org.teavm.model.instructions.ExitInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;

/**
 * After a removal, TeaVM's iterator over a part of a {@code TreeMap} runs past that part's end, so that clearing a part
 * removes more. This has it look for the end again, as it does after each step.
 */
final class TreeMapPatch implements ClassHolderTransformer {
    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (!type.getName().equals("java.util.TreeMap$EntryIterator")) return;
        Program remove =
                type.getMethod(new MethodDescriptor("remove", ValueType.VOID)).getProgram();
        for (BasicBlock block : remove.getBasicBlocks()) {
            if (!(block.getLastInstruction() instanceof ExitInstruction exit)) continue;
            var call = new InvokeInstruction();
            call.setType(InvocationType.SPECIAL);
            call.setMethod(new MethodReference(type.getName(), "checkFinished", ValueType.VOID));
            call.setInstance(remove.variableAt(0));
            exit.insertPrevious(call);
        }
    }
}
