# Turning the optimising compiler on could hand the JVM a dead reference

    Findings: new
    Status: fixed
    Test: OptimisingCompilerTest

`Jvmti` makes a JNI local reference global in its next native call. Each `NativeFunction` had a handle of its own, so that the JDK would not stop between the two to compile one. But they all share the linker's inner handle, and a quiet router calls `clock` through it every second or so.

Of 120 to 128 earlier calls, exactly 124 made the reload fail. That is a router that becomes busy one or two minutes after its start. Its compiled code was then never optimised. No crash was seen, but JNI allows one.

**Mended.** The function is first called 256 times with null, so that the JDK has compiled every handle. The test depends on that count of 124.
