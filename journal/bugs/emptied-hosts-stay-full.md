# Hosts whose mail has all been read refuse new mail for good

    Findings: new
    Status: fixed
    Test: FullHostsTest.theFreePagesOfMailThatWasReadTakeNewMail
    Found by: a model testing b664abbb

**How it showed.** Short and long mail filled three hosts, and all was acknowledged. Most of each file was then free pages, and the hosts refused all mail, also after restarts.

**Cause.** Free pages counted only while the disk had over 4 MiB for a journal. Reading had taken it below that, and a file never shrinks.

**Cure.** They count on a mail host, which keeps its journal's blocks. The size of a transaction now goes by the disk alone, so that its journal fits.

**What it costs.** A host with under 4 MiB of its disk free commits fewer records at a time.
