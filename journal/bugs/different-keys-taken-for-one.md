# A mailbox took different keys for one, and confirmed mail that it did not store

    Findings: new
    Status: fixed
    Test: ApiRequestTest

**How it showed.** A tester of the core found it on real processes. A Python sender used file names as keys, and some were not UTF-8. Eight messages were `delivered`, and three were stored. That broke promise 1.

**Cause.** Such a name is a string with unpaired surrogates, which JSON allows. Java's encoder turns each into `?` before the key is hashed. A mailbox stored the labels of streams in the same way.

**Fix.** Such a key is hashed as UTF-16, behind a byte that UTF-8 never has. Other keys have the hashes that they had. Such a label is refused.

**Cost.** A message with such a key that is sent both before and after the upgrade is stored twice. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader reran it, and every message was stored. By reading, `send --key` cannot merge keys either, since an argument that cannot be decoded is refused. Nothing was found.
