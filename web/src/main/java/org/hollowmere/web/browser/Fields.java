package org.hollowmere.web.browser;

import java.util.Collection;
import java.util.Map;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSClass;
import org.teavm.jso.JSObject;
import org.teavm.jso.core.JSArray;
import org.teavm.jso.core.JSBoolean;
import org.teavm.jso.core.JSNumber;
import org.teavm.jso.core.JSString;
import org.teavm.jso.typedarrays.Int8Array;

/** A plain JavaScript object. A field that is missing is empty, zero or false. */
@JSClass(transparent = true)
public abstract class Fields implements JSObject {
    /** Its values may be maps, collections, strings, numbers and booleans. */
    public static Fields of(Map<?, ?> values) {
        Fields fields = empty();
        for (Map.Entry<?, ?> entry : values.entrySet())
            fields.set(entry.getKey().toString(), convert(entry.getValue()));
        return fields;
    }

    @JSBody(params = "name", script = "return this[name] || '';")
    public native String text(String name);

    @JSBody(params = "name", script = "return this[name] || 0;")
    public native double number(String name);

    @JSBody(params = "name", script = "return !!this[name];")
    public native boolean flag(String name);

    @JSBody(params = "name", script = "return this[name] || {};")
    public native Fields object(String name);

    public byte[] bytes(String name) {
        return view(name).copyToJavaArray();
    }

    @JSBody(
            params = {"name", "value"},
            script = "this[name] = value;")
    public native void set(String name, JSObject value);

    @JSBody(params = "name", script = "return new Int8Array(this[name] || 0);")
    private native Int8Array view(String name);

    @JSBody(script = "return {};")
    private static native Fields empty();

    private static JSObject convert(Object value) {
        if (value instanceof Map<?, ?> map) return of(map);
        if (value instanceof Number number) return JSNumber.valueOf(number.doubleValue());
        if (value instanceof Boolean flag) return JSBoolean.valueOf(flag);
        if (!(value instanceof Collection<?> elements)) return JSString.valueOf(value.toString());
        var array = new JSArray<JSObject>();
        for (Object element : elements) array.push(convert(element));
        return array;
    }
}
