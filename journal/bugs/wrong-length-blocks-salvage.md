# One flipped bit in a desk's index could leave it unable to store anything

    Findings: new
    Status: fixed
    Test: DamagedVaultTest

**How it showed.** Found by the project's own test of every byte, which failed once while another failure was being traced. Its vault has a random key, so the bytes differ at each run. Of 1,020 more vaults, each with 16 bits of its index's pointers flipped in turn, 27 flips failed.
The desk could be read, and said that it could not be changed until there was room, at every unlock. Nothing was erased.

**Cause.** The pointer led into a tag, whose bytes SQLite took for a length of gigabytes. It then reported that it was out of memory, which the salvage took for a fault of the machine, and not of the file.

**Fix.** While it consults a file that is known to be damaged, the salvage takes that error for damage too. `anIndexEntryThatClaimsGigabytesIsMendedToo` builds such an entry, and fails without that.

**Cost.** If memory really runs out at that moment, the desk is mended without its index's help, as it is when the index is unreadable. It was not run on real processes, and whether a host's database can be misled in the same way was not tried.
