# A chat whose mail had filled its disk could erase nothing

    Status: fixed
    Test: FullDiskTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** A contact's files filled the disk. The chat ended at each start, `/delete` and `/forget` failed, and a text behind the files could not be read.

**Cause.** The chat kept no reserve, and erased in one transaction, whose journal needs as much room as what is erased.

**Cure.** The journal keeps 384 KiB of the disk, and `Eraser` works in steps that fit that. Mail that would leave less than 640 KiB waits at the hosts, and short texts pass it down to 128 KiB.

**What it costs.** Each chat takes 384 KiB more. A `/forget` that is killed may have erased only the older messages, and has then not said "Erased". A text that passes a file is marked as out of turn.
A file of b664abbb [needs room for its upgrade](full-chat-cannot-be-upgraded.md).
