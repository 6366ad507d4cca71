# Calling libsodium without allocating

*Begun on 2027-01-04, at `c568016`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A relay opens, layers and seals every cell, and should allocate nothing for it, also under the C1 compiler.
`Crypto` works in place at an offset, and a pointer to an offset takes a new `MemorySegment` for each call.

**Choice.** Copy through scratch arrays whose segments are made once, and call with `Linker.Option.critical(true)`. Slicing
for each call would rest on escape analysis, which C1 lacks; it was not measured. Calls that take tens of microseconds go
through one boxing helper, which keeps that code short and costs about 500 bytes a call.

**Which library.** Real time, shared machine, one run each: thread CPU time of a throwaway loop after an equal warm-up, run
with `-Dhollowmere.libsodium=FILE -XX:TieredStopAtLevel=1` or `4`. Microseconds, as C1 / tiered:

| | bundled 1.0.20 | Debian's 1.0.18 | bytes allocated |
| --- | --- | --- | --- |
| seal 1,100 bytes | 1.6 / 1.8 | 2.3 / 1.3 | 0 |
| seal 20 bytes | 0.53 / 0.47 | 0.65 / 0.40 | 0 |
| keystream, 1,024 bytes | 0.58 / 0.52 | 0.55 / 0.60 | 0 |
| HMAC of 32 bytes | 1.8 / 1.8 | 1.8 / 1.7 | 616 / 280 |
| X25519 public key | 24 / 27 | 40 / 42 | about 480 |
| X25519 agreement | 44 / 45 | 44 / 44 | about 540 |
| Ed25519 key to X25519 | 52 / 54 | 44 / 45 | about 450 |

The ciphers are within the noise. The bundled build makes public keys faster and needs nothing installed, so the tests use
it. Only Linux on x86-64 was run.

**Blinding** gives the same public keys as Tor's test vector. The nonce key differs on purpose: Tor's is the same under every
factor, which is safe only while no message is ever signed under two. Ours mixes the factor in, so callers need not know that.
