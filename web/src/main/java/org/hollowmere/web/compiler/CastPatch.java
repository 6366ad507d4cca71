package org.hollowmere.web.compiler;

import org.hollowmere.web.jdk.lang.BrowserCasts;
import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReference;
import org.teavm.model.instructions.CastNumberInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;
import org.teavm.model.instructions.NumericOperandType;

/** Sends each of our casts from a double to an integer through {@link BrowserCasts}. */
final class CastPatch implements ClassHolderTransformer {
    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (!type.getName().startsWith("org.hollowmere.") || type.getName().equals(BrowserCasts.class.getName()))
            return;
        for (MethodHolder method : type.getMethods()) {
            if (method.getProgram() == null) continue;
            for (BasicBlock block : method.getProgram().getBasicBlocks()) {
                for (Instruction instruction : block) {
                    if (instruction instanceof CastNumberInstruction cast) replace(cast);
                }
            }
        }
    }

    private static void replace(CastNumberInstruction cast) {
        boolean toLong = cast.getTargetType() == NumericOperandType.LONG;
        if (cast.getSourceType() != NumericOperandType.DOUBLE
                || !(toLong || cast.getTargetType() == NumericOperandType.INT)) return;
        var call = new InvokeInstruction();
        call.setType(InvocationType.SPECIAL);
        call.setMethod(new MethodReference(
                BrowserCasts.class, toLong ? "toLong" : "toInt", double.class, toLong ? long.class : int.class));
        call.setArguments(cast.getValue());
        call.setReceiver(cast.getReceiver());
        call.setLocation(cast.getLocation());
        cast.replace(call);
    }
}
