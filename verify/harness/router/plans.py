"""The plans: each is a set of the suite's options."""

PLANS = {
    "two-cores": "--nemesis surge+half-restart+starve --routers 20 --ends 7 --kbit 2000 --largest 1500 --load 0.5 "
    "--cores 2 --seconds 90 --warm 35",
    "hostile": "--nemesis betray+misdirect+none,none,none,kill-ends,none,none,none,kill-ends --hostile 4 --routers 24 "
    "--floodfills 8 --largest 20000 --load 0.6 --seconds 1",
    "surge": "--nemesis surge+surge-restarts --eager --routers 20 --ends 7 --kbit 2000 --largest 1500 --load 0.5 "
    "--seconds 120 --warm 35",
    "storm": ""
    "--nemesis kill-ends,wipe,rollback,term+kill-relays,pause-short+one-way,loss,cut-end+clock-step,app-crash "
    "--routers 16 --ends 4 --clients 1 --load 0.6 --seconds 130 --delay 20",
    "freeze": "--nemesis freeze,freeze-at-write --steady 100 --seconds 100",
    "pause-vm": "--nemesis pause-vm --steady 2 --load 0.3 --seconds 1",
    "pause-all": "--nemesis pause-all,long-sleep,blackout --load 0.6 --seconds 1",
    "suspend": "--nemesis suspend-offline,suspend-twice --steady 20 --load 0.6 --seconds 1",
    "floodfills": "--nemesis pause-floodfills,wipe-floodfills,cut-floodfills,restart-floodfills --routers 16 "
    "--floodfills 8 --load 0.5 --seconds 1 --delay 20",
    "partitions": "--nemesis partition,one-way,cut-end,start-alone --routers 14 --load 0.6 --seconds 1 --delay 20",
    "half": "--nemesis half,kill-relays,no-floodfill --load 0.6 --seconds 120 --delay 50",
    "nat": "--nemesis kill-ends,wipe,rebind,rollback,half --nat --routers 18 --load 0.6 --seconds 1 --delay 20",
    "dead-bootstrap": "--nemesis dead-bootstrap --routers 16 --load 0.6 --warm 40 --seconds 1",
    "defaults": "--nemesis kill-ends,wipe,kill-relays,rollback,half --routers 18 --ends 4 --unlisted 4 --cards 3 "
    "--load 0.6 --warm 40 --seconds 1 --delay 20",
    "operators": "--nemesis site-stops,revoke,move-twice+monthly-cap --hosts --routers 14 --load 0.5 --seconds 1",
    "bridges": "--nemesis kill-bridge,kill-bridge,pause-bridge,kill-bridge,kill-all-bridges+reset-connections "
    "--routers 16 --unlisted 3 --bridged 3 --load 0.6 --warm 30 --seconds 100 --delay 20",
    "bridged-restarts": "--nemesis kill-ends,wipe,kill-bridge,dead-bootstrap --routers 18 --ends 4 --unlisted 4 "
    "--bridged 4 --load 0.6 --warm 40 --seconds 1 --delay 20",
    "clocks": "--nemesis clock-step+crash-loop,move,rollback --midnight 75 --delay 20 --echo 2 --load 0.6 --seconds 90",
    "full-disk": "--nemesis full-disk,term,app-crash,term --visitors 5 --load 0.6 --seconds 1",
    "mail": "--nemesis kill-in-write,kill-in-write,io-error+slow-disk --seconds 100 --load 2",
    "applications": "--nemesis hog,app-crash,slow-reader+slow-visitor --ends 4 --load 0.5 --seconds 1",
    "manners": "--nemesis manners+damage,quota,keys-and-clocks --load 0.5 --seconds 1",
}  # The longest come first.

EXTRA_PLANS = {
    "short": "--nemesis kill-ends,pause-short,wipe --routers 14 --largest 20000 --load 0.3 --seconds 1",
    "unlisted": "--nemesis kill-ends,wipe,half,dead-bootstrap --routers 18 --ends 4 --unlisted 4 --load 0.6 --warm 40 "
    "--seconds 1 --delay 20",
    "hot-key": "--nemesis hot-key --routers 68 --floodfills 50 --ends 4 --largest 1500 --load 0.1 --warm 45 "
    "--seconds 1",
    "isolated": "--nemesis isolated --nat --routers 16 --warm 40 --seconds 1",
    "one-core": PLANS["two-cores"] + " --cores 1",
    "half-nat": "--nemesis half --nat --ends 4 --routers 12 --seconds 100",
    "all-clocks": "--nemesis all-clocks --seconds 100",
    "crowd": "--nemesis crowd --routers 16 --ends 5 --largest 1500 --seconds 1",
    "suspend-all": "--nemesis suspend,suspend-stalled,suspend-all,pause-relays,restart-relays --seconds 1",
    "long-cut": "--nemesis long-cut --load 0.3 --seconds 340",
    "long-partition": "--nemesis long-partition --routers 24 --ends 4 --load 0.3 --seconds 240",
    "narrow": "--nemesis narrow+kill-ends --routers 16 --delay 30 --seconds 120",
    "slow-hosts": "--nemesis slow-hosts --routers 14 --load 0.6 --seconds 1",
    "full-hosts": "--nemesis full-token,full-drop,hosts-quota,full-hosts --routers 14 --load 0.5 --seconds 1",
    "long-messages": "--nemesis kill-relays,pause-short,none+kill-ends,none,wipe,none,loss --routers 16 --long 0.2 "
    "--longest-visit 2000000 --load 0.3 --seconds 120 --delay 20 --echo 2",
    "long-and-lossy": "--nemesis kill-relays,none,none --routers 16 --unlisted 2 --long 0.2 --longest-visit 2000000 "
    "--load 0.3 --seconds 120 --delay 40 --lost 3",
    "twin": "--nemesis twin --seconds 70",
    "mtu": "--nemesis mtu --seconds 1",
    "calm": "--nemesis none --seconds 660 --delay 50",
}  # Only when named.
