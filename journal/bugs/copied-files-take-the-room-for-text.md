# Files that a host copied took its room for text

    Status: fixed
    Test: RoomForRecordsTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** Three hosts had one quota, and disks of 48, 48 and 200 MiB. Only the largest took a tip's 50 MB. The others copied it down to their last 8 MiB, and later texts had one copy.

**Cause.** Only a client's chunks were checked against the room that a host keeps for letters.

**Cure.** The store asks the policy how much any chunk must leave free, as it does for records.

**What it costs.** Such a host lacks those files, and says so, until room is made.
