// The raw functions of libsodium's WebAssembly build. A 64-bit argument is two words, the low one first.
import code from "sodium-code";
import instantiate from "sodium-script";

export async function loadSodium() {
  const bytes = new Uint8Array(code.length).map((_, index) => code.charCodeAt(index) - 40); // See bundle.js.
  const compiled = await WebAssembly.compile(bytes);
  const module = await instantiate({
    instantiateWasm: (imports, done) => done(new WebAssembly.Instance(compiled, imports)),
    getRandomValue: () => crypto.getRandomValues(new Uint32Array(1))[0],
  });
  if (module._sodium_init() < 0) throw new Error("libsodium could not start");
  let scratchAt = 0;
  let scratchSize = 0;
  let signed = new Int8Array(0);
  // When the module's memory grows, the old views become empty.
  const heap = () => (signed.length ? signed : (signed = new Int8Array(module.HEAPU8.buffer)));

  const sodium = {
    find(name) {
      if (!module["_" + name]) throw new Error("libsodium lacks " + name);
      return module["_" + name];
    },
    scratch(size) {
      if (size > scratchSize) {
        module._free(scratchAt);
        scratchSize = Math.max(size, 8192);
        scratchAt = module._malloc(scratchSize);
        if (!scratchAt) throw new Error("out of memory");
      }
      return scratchAt;
    },
    copyIn: (at, from, offset, length) =>
      heap().set(length === from.length ? from : from.subarray(offset, offset + length), at),
    copyOut: (at, to, offset, length) => to.set(heap().subarray(at, at + length), offset),
    wipe: (at, length) => heap().fill(0, at, at + length),
    putNonce(at, low, high) {
      const bytes = heap();
      for (let i = 0; i < 4; i++) {
        bytes[at + i] = 0;
        bytes[at + 4 + i] = low >> (8 * i);
        bytes[at + 8 + i] = high >> (8 * i);
      }
    },
    seal: (key, nonce, at, clear, length) =>
      module._crypto_aead_chacha20poly1305_ietf_encrypt(at + clear, 0, at + clear, length, 0, at, clear, 0, 0, nonce, key),
    open: (key, nonce, at, clear, length) =>
      module._crypto_aead_chacha20poly1305_ietf_decrypt(at + clear, 0, 0, at + clear, length, 0, at, clear, 0, nonce, key),
    xor: (key, nonce, at, length) => module._crypto_stream_chacha20_ietf_xor_ic(at, at, length, 0, nonce, 1, key),

    // Undefined if there is too little memory.
    argon2id({ passes, mib, password, salt }) {
      const ARGON2ID13 = 2;
      const out = sodium.scratch(48 + password.length);
      heap().set(salt, out + 32);
      heap().set(password, out + 48);
      const status = module._crypto_pwhash(
        out, 32, 0, out + 48, password.length, 0, out + 32, passes, 0, mib << 20, ARGON2ID13);
      const hash = status === 0 ? heap().slice(out, out + 32) : undefined;
      sodium.wipe(out, 48 + password.length);
      return hash;
    },
  };
  return sodium;
}
