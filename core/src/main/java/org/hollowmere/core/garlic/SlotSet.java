package org.hollowmere.core.garlic;

import java.util.List;
import java.util.stream.IntStream;

/** A set of {@link Slot} numbers. On the wire it is one byte, whose lowest bit is slot 0. */
public record SlotSet(int bits) {
    public static final SlotSet NONE = new SlotSet(0);
    public static final SlotSet ALL = new SlotSet((1 << Slot.COUNT) - 1);

    public static SlotSet of(int number) {
        return new SlotSet(1 << number);
    }

    public boolean has(int number) {
        return (bits & (1 << number)) != 0;
    }

    public boolean isEmpty() {
        return bits == 0;
    }

    public SlotSet with(SlotSet other) {
        return other.isEmpty() ? this : new SlotSet(bits | other.bits);
    }

    public SlotSet without(SlotSet other) {
        return other.isEmpty() ? this : new SlotSet(bits & ~other.bits);
    }

    /** In ascending order. */
    public List<Integer> numbers() {
        return IntStream.range(0, Slot.COUNT).filter(this::has).boxed().toList();
    }

    /** The first from that number on, going round. The set must not be empty. */
    public int firstFrom(int number) {
        assert !isEmpty();
        return (number + Integer.numberOfTrailingZeros((bits | bits << Slot.COUNT) >> number)) % Slot.COUNT;
    }
}
