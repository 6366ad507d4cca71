# Sources were told untrue things about what the hosts had

    Findings: K9, Z2
    Status: fixed
    Test: RemovedJournalistTest, UnjudgedStoriesTest

**Seed 1200014.** A source was told "Nothing is stored under this phrase at this newsroom", while the tip was on a third host. One host was hostile, and the other had just gone back to a disk from before the third was added. No reader can
tell that from a newsroom of two hosts, and waiting does not help, since the third may be cut off for any length of time. So the sentence now says what is known: nothing is stored "on the servers that answered". An invitation that was made after
the third was added refuses the old roster. The judge had looked at the disks when the sentence was said; it now looks at what the known hosts had when the visit began.

**Seed 7709108.** Every disk had been lost. A source read the old roster, a desk then gave the hosts the newer one and replied, and the source was told that the reply's author was no longer a journalist. A visit that finds such a reply now asks for the roster
again, and reads again if it is newer. Any reason that rests on a directory which was not cross-checked now says so, and the judge excuses no other.

**Seed 7702873.** A host showed no warning, and lacked a reply. Shrunk, it is [the refused chunk](refused-chunk.md): the reply had a file, and the peer lost the time while that was being copied. It fails again with only that cure taken out.

**Siblings.** A reply with files did not use a new invitation (9400170). `HostGroup.missingAmong` took a refusal for a failing disk to mean that the host lacked the files.

**Cost.** One more round trip for a visit that has hidden replies. **Rerun.** The three seeds. None was shown on real processes.

**Attacked.** I agree that only the sentence can be mended. The same two answers come from a newsroom that never had a third host, and a wait after each restart fails once the third is cut off for longer. But two sentences
beside it were as untrue in that story: "No reply is waiting", and that a tip which is not counted "has expired, been deleted or been lost". Both now speak only of the servers that answered.
